package org.ruvale.site.share;

import static com.google.common.collect.Iterables.getOnlyElement;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.ruvale.sharing.ColumnSharing.CHUNK_ROWS;

import com.google.common.collect.Streams;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.function.ToIntBiFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.ruvale.query.expression.ColumnEncoding;
import org.ruvale.query.expression.RecordExpression;
import org.ruvale.query.schema.DataDictionary;
import org.ruvale.sharing.ColumnSharing;
import org.ruvale.site.columns.ColumnStore;
import org.ruvale.site.ingest.TestSite;
import org.ruvale.wire.SiteColumnChunk;

class ColumnShareSourceTest {
  private static final List<String> COMMITTEE = List.of("a", "b", "c");
  private static final RecordExpression COST = createColumn("cost");
  private static final int SEED_OPERATOR =
      ColumnSharing.getSeedOperator(COST.text(), COST.getWidth());
  private static final int WATERMARK = CHUNK_ROWS + 100;

  @TempDir Path directory;

  @Test
  void reconstructsValuesFromExactlyTwoOperators() throws Exception {
    var snapshot = loadColumns(ColumnShareSourceTest::computeCost, 1, 63, 5000, WATERMARK);
    List<Integer> values = new ArrayList<>();
    List<List<SiteColumnChunk>> shares =
        IntStream.range(0, 3)
            .mapToObj(role -> shareColumn(COST, snapshot, WATERMARK, (SEED_OPERATOR + role) % 3))
            .toList();
    for (int chunk = 0; chunk < 2; chunk++) {
      SiteColumnChunk seeded = shares.get(0).get(chunk);
      SiteColumnChunk masked = shares.get(1).get(chunk);
      assertThat(seeded.getShareCase()).isEqualTo(SiteColumnChunk.ShareCase.MASK_SEED);
      assertThat(masked.getShareCase()).isEqualTo(SiteColumnChunk.ShareCase.MASKED_PLANES);
      assertThat(shares.get(2).get(chunk))
          .isEqualTo(seeded.toBuilder().clearShare().clearChecksum().build());
      for (SiteColumnChunk share : List.of(seeded, masked)) {
        assertThat(Arrays.stream(ColumnSharing.expandShare(share)).sum())
            .isEqualTo(share.getChecksum());
      }
      assertThat(masked.getChunkId())
          .isEqualTo(seeded.getChunkId())
          .isNotEqualTo(seeded.getMaskSeed());
      values.addAll(reconstructValues(seeded, masked));
    }
    assertThat(values)
        .isEqualTo(
            IntStream.range(0, WATERMARK).map(ColumnShareSourceTest::computeCost).boxed().toList());
  }

  @Test
  void returnsSameBytesFromReplicaThatHasLaterBatches() throws Exception {
    var atWatermark = loadColumns(ColumnShareSourceTest::computeCost, WATERMARK);
    var ahead =
        loadColumns(
            ColumnShareSourceTest::computeCost, WATERMARK, WATERMARK + 10, 2 * CHUNK_ROWS + 1);
    for (int operator = 0; operator < 3; operator++) {
      assertThat(shareColumn(COST, ahead, WATERMARK, operator))
          .isEqualTo(shareColumn(COST, atWatermark, WATERMARK, operator));
    }
  }

  @Test
  void warmsUpOnceWhenTheSiteIsLargeEnough() throws Exception {
    ShareWarmUp warmUp = new ShareWarmUp();
    assertThat(warmUp.hasChecked()).isFalse();
    warmUp.runIfNeeded(loadColumns(_ -> 0, 100));
    assertThat(warmUp.hasChecked()).isTrue();
    assertThat(warmUp.getAwaitedRowCount()).isEqualTo(4 * CHUNK_ROWS);
    warmUp.runIfNeeded(loadColumns(_ -> 0, 4 * CHUNK_ROWS));
    assertThat(warmUp.getAwaitedRowCount()).isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void neverCoversTwoValuesWithOneMask() throws Exception {
    var zeros = loadColumns(_ -> 0, 2 * CHUNK_ROWS);
    var changed = loadColumns(row -> row == 5 ? 1 : 0, CHUNK_ROWS);
    RecordExpression startDate = createColumn("start_date");
    RecordExpression endDate = createColumn("end_date");
    List<ByteString> seeds = new ArrayList<>();
    seeds.addAll(listSeeds(COST, zeros, 2 * CHUNK_ROWS));
    seeds.addAll(listSeeds(COST, zeros, CHUNK_ROWS - 1));
    seeds.addAll(listSeeds(COST, changed, CHUNK_ROWS));
    seeds.addAll(listSeeds(startDate, zeros, CHUNK_ROWS));
    seeds.addAll(listSeeds(endDate, zeros, CHUNK_ROWS));
    assertThat(seeds).hasSize(6).doesNotHaveDuplicates();
  }

  /** In these committees, d gets each of the three roles. */
  @Test
  void sharesOfDifferentCommitteesAreUnrelated() throws Exception {
    var snapshot = loadColumns(ColumnShareSourceTest::computeCost, CHUNK_ROWS);
    var source = new ColumnShareSource(Hashing.hmacSha256(new byte[32]), _ -> ByteString.EMPTY);
    List<List<String>> committees =
        List.of(COMMITTEE, List.of("a", "b", "d"), List.of("a", "d", "c"), List.of("d", "b", "c"));
    ToIntBiFunction<List<String>, List<String>> countCorrectRows =
        (seedCommittee, maskedCommittee) -> {
          List<Integer> values =
              reconstructValues(
                  getOnlyElement(
                          source.shareColumn(
                              COST,
                              snapshot,
                              0,
                              CHUNK_ROWS,
                              seedCommittee,
                              seedCommittee.get(SEED_OPERATOR)))
                      .build(),
                  getOnlyElement(
                          source.shareColumn(
                              COST,
                              snapshot,
                              0,
                              CHUNK_ROWS,
                              maskedCommittee,
                              maskedCommittee.get((SEED_OPERATOR + 1) % 3)))
                      .build());
          return (int)
              IntStream.range(0, CHUNK_ROWS)
                  .filter(row -> values.get(row) == computeCost(row))
                  .count();
        };
    for (List<String> first : committees) {
      for (List<String> second : committees) {
        int correctCount = countCorrectRows.applyAsInt(first, second);
        if (first.equals(second)) {
          assertThat(correctCount).isEqualTo(CHUNK_ROWS);
        } else {
          assertThat(correctCount).isLessThan(5);
        }
      }
    }
  }

  private static List<ByteString> listSeeds(
      RecordExpression column, ColumnStore.Snapshot snapshot, long watermark) {
    return shareColumn(
            column,
            snapshot,
            watermark,
            ColumnSharing.getSeedOperator(column.text(), column.getWidth()))
        .stream()
        .map(SiteColumnChunk::getMaskSeed)
        .toList();
  }

  private static List<Integer> reconstructValues(SiteColumnChunk left, SiteColumnChunk right) {
    long[] leftWords = ColumnSharing.expandShare(left);
    long[] rightWords = ColumnSharing.expandShare(right);
    int wordCount = ColumnSharing.getWordCount(left.getRowCount());
    List<Integer> values = new ArrayList<>();
    for (int row = 0; row < left.getRowCount(); row++) {
      int value = 0;
      for (int plane = 0; plane < left.getPlaneCount(); plane++) {
        int word = plane * wordCount + row / Long.SIZE;
        value |= (int) ((leftWords[word] ^ rightWords[word]) >>> row & 1) << plane;
      }
      values.add(value);
    }
    return values;
  }

  /** Uses a new source, as another replica would, and one batch digest for all rows. */
  private static List<SiteColumnChunk> shareColumn(
      RecordExpression column, ColumnStore.Snapshot snapshot, long watermark, int operator) {
    var source = new ColumnShareSource(Hashing.hmacSha256(new byte[32]), _ -> ByteString.EMPTY);
    return Streams.stream(
            source.shareColumn(column, snapshot, 0, watermark, COMMITTEE, COMMITTEE.get(operator)))
        .map(SiteColumnChunk.Builder::build)
        .toList();
  }

  private ColumnStore.Snapshot loadColumns(IntUnaryOperator costs, int... batchEnds)
      throws Exception {
    ColumnStore store = new ColumnStore(DataDictionary.DEFAULT, 0, 0, 0);
    for (int batchEnd : batchEnds) {
      // The first batch shows the order of the ids, and the second one gives them their costs.
      int firstRow = (int) store.getRowCount();
      var site = new TestSite(Files.createTempDirectory(directory, ""), "site");
      site.ingestText(
          IntStream.range(firstRow, batchEnd)
              .mapToObj(row -> "r" + row)
              .collect(joining("\n", "record_id\n", "")));
      int rowGroupCount = site.readRowGroups().size();
      site.ingestText(
          Streams.mapWithIndex(
                  site.readRecordIds().stream(),
                  (recordId, index) -> recordId + "," + costs.applyAsInt(firstRow + (int) index))
              .collect(joining("\n", "record_id,cost\n", "")));
      site.readRowGroups().stream().skip(rowGroupCount).forEach(store::appendRowGroup);
    }
    return store.createSnapshot();
  }

  private static int computeCost(int row) {
    return row * 7 % 1000;
  }

  private static RecordExpression createColumn(String name) {
    return RecordExpression.of(
        ColumnEncoding.createValueInput(DataDictionary.DEFAULT.findColumn(name).orElseThrow()));
  }
}
