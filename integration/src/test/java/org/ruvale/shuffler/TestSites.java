package org.ruvale.shuffler;

import com.google.common.hash.Hashing;
import com.google.crypto.tink.InsecureSecretKeyAccess;
import com.google.crypto.tink.util.SecretBytes;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.ruvale.layout.RowIds;
import org.ruvale.linker.InProcessLinker;
import org.ruvale.mix.TransportCipher;
import org.ruvale.shuffler.ledger.Generation;
import org.ruvale.shuffler.mix.EncodingSource;
import org.ruvale.shuffler.mix.RowRange;
import org.ruvale.wire.SiteCiphertextRun;
import org.ruvale.wire.SiteCollisionCounts;
import org.ruvale.wire.SiteCollisionRequest;
import org.ruvale.wire.SiteEncodingRequest;

/** The rows of three sites, in memory. A record's site follows from its id. */
final class TestSites implements EncodingSource {
  static final int SITE_COUNT = 3;

  /** A null encoding is a withdrawal. */
  private record Row(int recordId, byte[] encoding) {}

  private final List<List<Row>> rowsBySite =
      Stream.<List<Row>>generate(ArrayList::new).limit(SITE_COUNT).toList();
  private final Map<Integer, Long> liveRowIds = new HashMap<>();
  private int encodingBytes;
  private int coarseRowCount;

  /** Runs at the start of each pull. */
  volatile Runnable beforePull = () -> {};

  /** Appends a row that adds or corrects a record, or withdraws it if {@code encoding} is null. */
  synchronized long appendRow(int recordId, byte[] encoding) {
    List<Row> rows = rowsBySite.get(recordId % SITE_COUNT);
    long rowId = RowIds.packRowId(recordId % SITE_COUNT, rows.size());
    rows.add(new Row(recordId, encoding));
    encodingBytes = encoding == null ? encodingBytes : encoding.length;
    liveRowIds.compute(recordId, (_, _) -> encoding == null ? null : rowId);
    return rowId;
  }

  synchronized List<Integer> getRowCounts() {
    return rowsBySite.stream().map(List::size).toList();
  }

  /** Returns the rows after {@code base}. */
  RowRange getRange(Generation base) {
    List<Integer> rowCounts = getRowCounts();
    return new RowRange(base, rowCounts, Generation.sumRowCounts(rowCounts));
  }

  /** Returns how many rows were pulled with coarse blocks. */
  synchronized int getCoarseRowCount() {
    return coarseRowCount;
  }

  synchronized Map<Long, byte[]> getLiveEncodings() {
    Map<Long, byte[]> encodings = new HashMap<>();
    for (long rowId : liveRowIds.values()) {
      encodings.put(
          rowId,
          rowsBySite.get(RowIds.getSiteIndex(rowId)).get(RowIds.getRowIndex(rowId)).encoding());
    }
    return encodings;
  }

  @Override
  public synchronized List<SiteCiphertextRun> pullRows(int siteIndex, SiteEncodingRequest request) {
    beforePull.run();
    int firstRow = (int) request.getFirstRow();
    int endRow = (int) request.getEndRow();
    coarseRowCount += request.getCoarseBlocks() ? endRow - firstRow : 0;
    int size = encodingBytes + TransportCipher.OVERHEAD_BYTES;
    TransportCipher cipher = new TransportCipher(createKey(request.getKeyVersion()));
    ByteString.Output tokens = ByteString.newOutput();
    byte[] ciphertexts = new byte[(endRow - firstRow) * size];
    BitSet withdrawals = new BitSet();
    for (int index = 0; index < endRow - firstRow; index++) {
      Row row = rowsBySite.get(siteIndex).get(firstRow + index);
      byte[] token = Hashing.murmur3_128().hashInt(row.recordId()).asBytes();
      tokens.write(token, 0, token.length);
      withdrawals.set(index, row.encoding() == null);
      if (row.encoding() != null) {
        cipher.encrypt(token, 0, row.encoding(), ciphertexts, index * size);
      }
    }
    return List.of(
        SiteCiphertextRun.newBuilder()
            .setFirstRow(firstRow)
            .setRowCount(endRow - firstRow)
            .setRecordTokens(tokens.toByteString())
            .setCiphertextSize(size)
            .setCiphertexts(ByteString.copyFrom(ciphertexts))
            .setWithdrawals(ByteString.copyFrom(withdrawals.toByteArray()))
            .build());
  }

  @Override
  public SiteCollisionCounts countCollisions(int siteIndex, SiteCollisionRequest request) {
    return SiteCollisionCounts.getDefaultInstance();
  }

  @Override
  public Map<String, ByteString> getWrappedKeys(int keyVersion) {
    return Map.of(
        InProcessLinker.ORGANIZATION,
        ByteString.copyFrom(createKey(keyVersion).toByteArray(InsecureSecretKeyAccess.get())));
  }

  private static SecretBytes createKey(int keyVersion) {
    byte[] key = new byte[TransportCipher.KEY_BYTES];
    Arrays.fill(key, (byte) keyVersion);
    return SecretBytes.copyFrom(key, InsecureSecretKeyAccess.get());
  }
}
