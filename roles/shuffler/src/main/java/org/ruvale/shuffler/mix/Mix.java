package org.ruvale.shuffler.mix;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.google.crypto.tink.InsecureSecretKeyAccess;
import com.google.crypto.tink.util.SecretBytes;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.ruvale.mix.TransportCipher;
import org.ruvale.security.SecretKeys;
import org.ruvale.shuffler.ledger.RecordLedger;
import org.ruvale.shuffler.ledger.RecordToken;
import org.ruvale.wire.ShufflerPreparedMix;
import org.ruvale.wire.ShufflerTokens;

/**
 * The last row of each record among some rows of several sites, shuffled.
 *
 * @param digest a keyed digest of the mix's rows
 * @param rowIds the keyed row id of each element of {@code recordTokens} and {@code ciphertexts}
 * @param replacements see {@link ShufflerPreparedMix#getReplacements}
 * @param withdrawnIndexes see {@link ShufflerPreparedMix#getWithdrawnIndexesList}
 */
record Mix(
    ByteString digest,
    long[] rowIds,
    ByteString recordTokens,
    ByteString ciphertexts,
    ShufflerTokens replacements,
    List<Integer> withdrawnIndexes) {
  private static final int TOKEN_BYTES = TransportCipher.RECORD_TOKEN_BYTES;

  /**
   * Creates a mix. Its order is a function of {@code key} and the rows alone.
   *
   * @param allRows has the rows of each record in the order of their site's log
   * @param mixesWithdrawnRecords whether a withdrawal leaves its record's last other row in the mix
   */
  static Mix shuffleRows(List<MixRow> allRows, boolean mixesWithdrawnRecords, SecretBytes key) {
    List<MixRow> rows = new ArrayList<>();
    Map<RecordToken, Integer> replacingIndexes = new LinkedHashMap<>();
    Set<RecordToken> seenTokens = HashSet.newHashSet(allRows.size());
    Set<RecordToken> withdrawnTokens = new HashSet<>();
    for (MixRow row : allRows.reversed()) {
      if (!row.isAddition()) {
        replacingIndexes.put(row.token(), RecordLedger.ABSENT);
      }
      if (mixesWithdrawnRecords && row.isWithdrawal()) {
        if (!seenTokens.contains(row.token())) {
          withdrawnTokens.add(row.token());
        }
      } else if (seenTokens.add(row.token()) && !row.isWithdrawal()) {
        rows.add(row);
      }
    }
    ByteBuffer rowIdBytes = ByteBuffer.allocate(rows.size() * Long.BYTES);
    rows.forEach(row -> rowIdBytes.putLong(row.rowId()));
    HashCode digest = SecretKeys.createHmac(key).hashBytes(rowIdBytes.array());
    // The mix id that linkers see derives from the digest, so the permutation has its own key.
    byte[] permutationKey =
        Hashing.hmacSha256(digest.asBytes())
            .hashBytes(key.toByteArray(InsecureSecretKeyAccess.get()))
            .asBytes();
    Collections.shuffle(rows, new KeyedRandom(permutationKey));
    List<Integer> withdrawnIndexes = new ArrayList<>();
    for (int index = 0; index < rows.size(); index++) {
      replacingIndexes.replace(rows.get(index).token(), index);
      if (withdrawnTokens.contains(rows.get(index).token())) {
        withdrawnIndexes.add(index);
      }
    }
    ShufflerTokens.Builder replacements = ShufflerTokens.newBuilder();
    replacingIndexes.forEach((token, index) ->
        replacements.addTokenHighs(token.high()).addTokenLows(token.low()).addSerials(index));
    return packRows(digest, rows, replacements.build(), withdrawnIndexes);
  }

  private static Mix packRows(
      HashCode digest,
      List<MixRow> rows,
      ShufflerTokens replacements,
      List<Integer> withdrawnIndexes) {
    int size = rows.isEmpty() ? 0 : rows.getFirst().ciphertext().size();
    ByteBuffer tokens = ByteBuffer.allocate(rows.size() * TOKEN_BYTES);
    ByteBuffer ciphertexts = ByteBuffer.allocate(rows.size() * size);
    for (MixRow row : rows) {
      if (row.ciphertext().size() != size) {
        throw new IllegalStateException(
            "Sites disagree on ciphertext_size: %d and %d; compare their linkage settings"
                .formatted(size, row.ciphertext().size()));
      }
      row.token().writeTo(tokens);
      row.ciphertext().copyTo(ciphertexts);
    }
    return new Mix(
        ByteString.copyFrom(digest.asBytes()),
        rows.stream().mapToLong(MixRow::keyedRowId).toArray(),
        UnsafeByteOperations.unsafeWrap(tokens.array()),
        UnsafeByteOperations.unsafeWrap(ciphertexts.array()),
        replacements,
        withdrawnIndexes);
  }
}
