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
import java.util.List;
import java.util.Set;
import org.ruvale.protocol.mix.TransportCipher;
import org.ruvale.protocol.security.SecretKeys;
import org.ruvale.shuffler.ledger.RecordLedger;
import org.ruvale.shuffler.ledger.RecordToken;

/**
 * The last row of each record among some rows of several sites, shuffled.
 *
 * @param digest a keyed digest of the mix's rows
 * @param rowIds the row of each element of {@code recordTokens} and {@code ciphertexts}
 * @param withdrawals the records whose last row is a withdrawal
 */
record Mix(
    HashCode digest,
    long[] rowIds,
    ByteString recordTokens,
    ByteString ciphertexts,
    List<RecordToken> withdrawals) {
  private static final int TOKEN_BYTES = TransportCipher.RECORD_TOKEN_BYTES;

  /**
   * Creates a mix. Its order is a function of {@code key} and the rows alone.
   *
   * @param allRows has the rows of each record in the order of their site's log
   */
  static Mix shuffleRows(List<MixRow> allRows, SecretBytes key) {
    List<MixRow> rows = new ArrayList<>();
    List<RecordToken> withdrawals = new ArrayList<>();
    Set<RecordToken> seenTokens = new HashSet<>();
    for (MixRow row : allRows.reversed()) {
      if (!seenTokens.add(row.token())) {
        continue;
      }
      if (row.isWithdrawal()) {
        withdrawals.add(row.token());
      } else {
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
    return packRows(digest, rows, withdrawals);
  }

  private static Mix packRows(HashCode digest, List<MixRow> rows, List<RecordToken> withdrawals) {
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
        digest,
        rows.stream().mapToLong(MixRow::rowId).toArray(),
        UnsafeByteOperations.unsafeWrap(tokens.array()),
        UnsafeByteOperations.unsafeWrap(ciphertexts.array()),
        withdrawals);
  }

  /** Gives the mix's rows their serials, and removes the rows that they replace or withdraw. */
  void applyTo(RecordLedger ledger) {
    withdrawals.forEach(ledger::removeRecord);
    ByteBuffer tokens = recordTokens.asReadOnlyByteBuffer();
    for (long rowId : rowIds) {
      RecordToken token = RecordToken.readToken(tokens);
      ledger.removeRecord(token);
      ledger.appendRecord(token, rowId);
    }
  }
}
