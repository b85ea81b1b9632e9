package org.ruvale.shuffler.mix;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.ruvale.mix.TransportCipher;
import org.ruvale.shuffler.files.ShufflerFiles;
import org.ruvale.shuffler.files.TestFiles;
import org.ruvale.shuffler.ledger.RecordToken;
import org.ruvale.storage.FileFormat;
import org.ruvale.storage.FileStore;
import org.ruvale.wire.ControlBatch;
import org.ruvale.wire.ControlEpoch;
import org.ruvale.wire.ShufflerCiphertexts;
import org.ruvale.wire.ShufflerGeneration;
import org.ruvale.wire.SiteCiphertextRun;
import org.ruvale.wire.SiteCollisionCounts;
import org.ruvale.wire.SiteCollisionRequest;
import org.ruvale.wire.SiteEncodingRequest;

class StoredCiphertextsTest {
  private static final int MAX_SMALL_ROW_COUNT = 50_000;
  private static final int LARGE_SIZE_CLASS = 3;
  private static final List<ControlBatch> BATCHES =
      List.of(createBatch(0, 100), createBatch(100, 40_000), createBatch(40_100, 3));
  private static final int END_ROW = 40_103;

  private final FakeSite site = new FakeSite();
  private CiphertextTasks tasks;
  @TempDir Path directory;

  /**
   * A row's ciphertext is its low byte and the kind of its encoding. Every seventh is a withdrawal.
   */
  private static final class FakeSite implements EncodingSource {
    volatile boolean isDown;

    @Override
    public List<SiteCiphertextRun> pullRows(int siteIndex, SiteEncodingRequest request)
        throws SiteUnavailableException {
      if (isDown) {
        throw new SiteUnavailableException("a", "down");
      }
      int sizeClass = (int) Math.max(0, request.getNetworkRowCount() - 1) / MAX_SMALL_ROW_COUNT;
      boolean isSmall = sizeClass == 0;
      int largeKind = 1 + Math.min(sizeClass, LARGE_SIZE_CLASS);
      byte kind = (byte) (isSmall ? Boolean.compare(request.getCoarseBlocks(), false) : largeKind);
      int rowCount = (int) (request.getEndRow() - request.getFirstRow());
      ByteBuffer tokens = ByteBuffer.allocate(rowCount * TransportCipher.RECORD_TOKEN_BYTES);
      ByteBuffer ciphertexts = ByteBuffer.allocate(2 * rowCount);
      BitSet withdrawals = new BitSet();
      for (int index = 0; index < rowCount; index++) {
        long row = request.getFirstRow() + index;
        new RecordToken(request.getSalt().size(), row).writeTo(tokens);
        ciphertexts.put((byte) row).put(kind);
        withdrawals.set(index, row % 7 == 0);
      }
      return List.of(
          SiteCiphertextRun.newBuilder()
              .setFirstRow(request.getFirstRow())
              .setRowCount(rowCount)
              .setRecordTokens(ByteString.copyFrom(tokens.array()))
              .setCiphertextSize(2)
              .setCiphertexts(ByteString.copyFrom(ciphertexts.array()))
              .setWithdrawals(ByteString.copyFrom(withdrawals.toByteArray()))
              .setMaxNetworkRowCount(
                  sizeClass < LARGE_SIZE_CLASS ? (sizeClass + 1L) * MAX_SMALL_ROW_COUNT : 0)
              .setSmallNetwork(isSmall)
              .build());
    }

    @Override
    public SiteCollisionCounts countCollisions(int siteIndex, SiteCollisionRequest request) {
      return SiteCollisionCounts.newBuilder()
          .setRowCount(isDown ? -1 : request.getEndRow())
          .build();
    }

    @Override
    public Map<String, ByteString> getWrappedKeys(int keyVersion) {
      return Map.of();
    }
  }

  @Test
  void servesEveryRangeAndEncodingWithoutTheSite() throws Exception {
    openStore("").storeFiles(0);
    site.isDown = true;
    StoredCiphertexts stored = openStore("");
    Random random = new Random(1);
    for (int round = 0; round < 80; round++) {
      int firstRow = round == 0 ? 0 : random.nextInt(END_ROW);
      SiteEncodingRequest request =
          SiteEncodingRequest.newBuilder()
              .setFirstRow(firstRow)
              .setEndRow(round == 0 ? END_ROW : random.nextInt(firstRow, END_ROW) + 1)
              .setNetworkRowCount(random.nextLong(1, 5) * MAX_SMALL_ROW_COUNT + random.nextInt(2))
              .setCoarseBlocks(random.nextBoolean())
              .build();
      assertThat(unpackRows(stored, request).equals(unpackRows(new FakeSite(), request)))
          .as("%s", request)
          .isTrue();
    }
    var collisionRequest =
        SiteCollisionRequest.newBuilder().setEndRow(END_ROW).setNetworkRowCount(END_ROW);
    assertThat(stored.countCollisions(0, collisionRequest.build()).getRowCount())
        .isEqualTo(END_ROW);
  }

  @Test
  void pullsACorruptFileAgainAndUsesNoFileOfAnotherSalt() throws Exception {
    FileStore files = FileStore.open(directory);
    openStore("").storeFiles(0);
    Files.writeString(files.getPath(files.listNames().getFirst()), "corrupt");
    SiteEncodingRequest request = SiteEncodingRequest.newBuilder().setEndRow(100).build();
    assertThat(unpackRows(openStore(""), request)).isEqualTo(unpackRows(site, request));

    site.isDown = true;
    assertThat(unpackRows(openStore(""), request)).hasSize(100);
    assertThat(openStore("salt").fetchMissingFiles(tasks, _ -> true))
        .isEqualTo(files.listNames().size());
  }

  @Test
  void pullsAFileWithoutMidSizeBlocksAgainUnlessTheNetworkIsSmall() throws Exception {
    StoredCiphertexts stored = openStore("");
    SiteEncodingRequest small = SiteEncodingRequest.newBuilder().setEndRow(100).build();
    SiteEncodingRequest midSize =
        small.toBuilder().setNetworkRowCount(MAX_SMALL_ROW_COUNT + 1).build();
    SiteEncodingRequest large = small.toBuilder().setNetworkRowCount(1_000_000).build();
    FileStore.open(directory)
        .write(
            StoredCiphertexts.getFileName(stored.listChunks(0, 0, 100).getFirst()),
            new FileFormat("ciphertexts", 1),
            ShufflerCiphertexts.newBuilder()
                .addAllNarrowBlocks(site.pullRows(0, small))
                .addAllLargeBlocks(site.pullRows(0, large))
                .build()
                .toByteArray());

    site.isDown = true;
    assertThat(unpackRows(openStore(""), small)).isEqualTo(unpackRows(new FakeSite(), small));
    site.isDown = false;
    assertThat(unpackRows(openStore(""), midSize)).isEqualTo(unpackRows(site, midSize));
  }

  @Test
  void deletesExactlyTheFilesOfPublishedBatches() throws Exception {
    openStore("").storeFiles(0);
    String lastName =
        StoredCiphertexts.getFileName(openStore("").listChunks(0, 0, END_ROW).getLast());
    FileStore files = FileStore.open(directory);
    ControlEpoch.Builder epoch = ControlEpoch.newBuilder();
    epoch.addWatermarksBuilder().setSite("a").setRowCount(40_100);
    String keptName =
        StoredCiphertexts.getFileName(openStore("").listChunks(0, 0, END_ROW).getFirst());
    StoredCiphertexts.deletePublishedFiles(files, epoch.build(), Set.of(keptName));
    assertThat(files.listNames()).containsExactlyInAnyOrder(keptName, lastName);
    StoredCiphertexts.deletePublishedFiles(files, epoch.build(), Set.of());
    assertThat(files.listNames()).containsExactly(lastName);
  }

  private StoredCiphertexts openStore(String salt) throws IOException {
    ShufflerFiles files = TestFiles.openFiles(directory);
    tasks = new CiphertextTasks(files, site);
    return new StoredCiphertexts(
        files.getPool(),
        site,
        ShufflerGeneration.newBuilder().setSalt(ByteString.copyFromUtf8(salt)).build(),
        List.of(BATCHES));
  }

  private static List<MixRow> unpackRows(EncodingSource source, SiteEncodingRequest request)
      throws Exception {
    List<MixRow> rows = new ArrayList<>();
    MixRow.unpackRuns(0, source.pullRows(0, request), rows);
    return rows;
  }

  private static ControlBatch createBatch(long firstRow, long rowCount) {
    return ControlBatch.newBuilder()
        .setSite("a")
        .setFirstRow(firstRow)
        .setRowCount(rowCount)
        .build();
  }
}
