package org.ruvale.aggregator.standby;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Collections2;
import com.google.common.collect.Sets;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.ruvale.aggregator.column.ChunkShare;
import org.ruvale.circuit.expression.SlotFormat;
import org.ruvale.engine.column.Column;
import org.ruvale.mpc.party.InMemoryNetwork;
import org.ruvale.query.expression.ColumnEncoding;
import org.ruvale.query.expression.RecordExpression;
import org.ruvale.query.schema.CodePattern;
import org.ruvale.query.schema.DataDictionary;
import org.ruvale.sharing.ColumnSharing;
import org.ruvale.sharing.StandbyChunks;
import org.ruvale.sharing.StandbyLayout;
import org.ruvale.storage.FileStore;
import org.ruvale.wire.StandbyChunk;
import org.ruvale.wire.StandbyChunkRequest;
import org.ruvale.wire.StandbyColumn;
import org.ruvale.wire.StandbyShare;
import org.ruvale.wire.StandbyState;

/** Shares a column of codes among three or four operators, and evaluates it in memory. */
class BatchEvaluationTest {
  private static final List<String> OPERATORS = List.of("a", "b", "c", "d", "e");
  private static final SlotFormat FORMAT = new SlotFormat(7, 0, true);
  private static final List<String> CODES = List.of("I509", "I501", "I51", "J189", "E1165");
  private static final int SLOT_COUNT = 4;
  private static final int ROW_COUNT = 200;

  @TempDir private Path directory;
  private final Random random = new Random(1);
  private final List<List<String>> rows =
      Stream.generate(() ->
              random
                  .ints(random.nextInt(SLOT_COUNT + 1), 0, CODES.size())
                  .mapToObj(CODES::get)
                  .toList())
          .limit(ROW_COUNT)
          .toList();

  /** The chunks have the same rows, and each has another explicit share. */
  @ParameterizedTest
  @ValueSource(strings = {"a b c", "a b c d", "b c d", "a c d e"})
  void everyCommitteeInEveryOrderComputesThePlaintext(String operators) throws IOException {
    StandbyLayout layout = createLayout(operators);
    Map<String, List<ChunkFile>> filesByOperator = new HashMap<>();
    for (String operator : layout.getOperators()) {
      filesByOperator.put(operator, storeChunks(layout, operator));
    }
    BitSet expected = new BitSet();
    IntStream.range(0, ROW_COUNT)
        .filter(row -> rows.get(row).stream().anyMatch(code -> code.startsWith("I50")))
        .forEach(expected::set);
    assertThat(expected.cardinality()).isBetween(50, 150);

    for (Set<String> members : Sets.combinations(new LinkedHashSet<>(layout.getOperators()), 3)) {
      for (List<String> committee : Collections2.permutations(members)) {
        var sharesByParty = evaluateColumn(layout, committee, filesByOperator);
        for (int index = 0; index < layout.getShareCount(); index++) {
          var chunk = new SiteChunk("site", index, ROW_COUNT);
          BitSet actual = new BitSet();
          sharesByParty.stream()
              .filter(shares -> !shares.isEmpty())
              .forEach(
                  shares -> actual.xor(BitSet.valueOf(requireNonNull(shares.get(chunk)).words())));
          assertThat(actual).as("chunk %d in %s", index, committee).isEqualTo(expected);
        }
      }
    }
  }

  /** The network adds d, retires a, adds e, and retires b. Each operator keeps all it has seen. */
  @Test
  void noOperatorEverReceivesTheShareThatItLacksInAnySharing() {
    List<StandbyLayout> layouts =
        Stream.of("a b c", "a b c d", "b c d", "b c d e", "c d e").map(this::createLayout).toList();
    List<ByteString> allShares =
        layouts.stream().flatMap(layout -> listContents(splitChunk(layout, 0)).stream()).toList();
    assertThat(allShares).hasSize(3 + 4 + 3 + 4 + 3).doesNotHaveDuplicates();

    for (String operator : OPERATORS) {
      for (StandbyLayout layout : layouts) {
        assertThat(
                StandbyChunks.selectShares(splitChunk(layout, 0), layout, operator).getSharesList())
            .hasSize(layout.getOperators().contains(operator) ? layout.getShareCount() - 1 : 0);
      }
    }
  }

  /** Forked descriptions give e different list indexes, and so different missing shares. */
  @Test
  void sharingsOfForkedDescriptionsHaveNoShareInCommon() {
    List<ByteString> allShares =
        Stream.of("b c d e", "a b c e", "a b e d", "a b d e")
            .flatMap(operators -> listContents(splitChunk(createLayout(operators), 0)).stream())
            .toList();

    assertThat(allShares).hasSize(4 * 4).doesNotHaveDuplicates();
  }

  private static List<ByteString> listContents(StandbyChunk chunk) {
    return chunk.getSharesList().stream()
        .map((StandbyShare share) -> share.hasSeed() ? share.getSeed() : share.getPlanes())
        .toList();
  }

  private static List<Map<SiteChunk, ChunkShare>> evaluateColumn(
      StandbyLayout layout, List<String> committee, Map<String, List<ChunkFile>> filesByOperator) {
    var diagnoses = ColumnEncoding.findColumn(DataDictionary.DEFAULT, "diagnoses").orElseThrow();
    Column column =
        Column.create(
            RecordExpression.of(
                ColumnEncoding.createHasCodeInput(diagnoses, List.of(CodePattern.parse("I50")))));
    return new InMemoryNetwork()
        .runParties(party -> {
          List<AgreedChunk> chunks = new ArrayList<>();
          for (ChunkFile file :
              requireNonNull(filesByOperator.get(committee.get(party.getIndex())))) {
            var chunk = new SiteChunk("site", chunks.size(), ROW_COUNT);
            chunks.add(new AgreedChunk(chunk, layout, file, new HashMap<>()));
          }
          var evaluation =
              new BatchEvaluation(chunks, List.of(column), committee, party.getIndex());
          try {
            evaluation.evaluateLane(party, 0, 1);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
          return evaluation.createPairShares(0, 1);
        });
  }

  private List<ChunkFile> storeChunks(StandbyLayout layout, String operator) throws IOException {
    FileStore store = FileStore.open(directory.resolve(operator));
    List<ChunkFile> files = new ArrayList<>();
    for (int index = 0; index < layout.getShareCount(); index++) {
      StandbyChunk shares = StandbyChunks.selectShares(splitChunk(layout, index), layout, operator);
      files.add(
          ChunkFile.writeFile(store, "chunk" + index, new ChunkVersion(index, ROW_COUNT), shares));
    }
    return files;
  }

  private StandbyLayout createLayout(String operators) {
    var state = StandbyState.newBuilder().addAllOperators(List.of(operators.split(" ")));
    state.addColumns(
        StandbyColumn.newBuilder()
            .setName("diagnoses")
            .setSlotCount(SLOT_COUNT)
            .setCodeLength(FORMAT.codeLength())
            .setHasMarkers(true)
            .setWidth(FORMAT.getWidth()));
    return new StandbyLayout(state.build(), OPERATORS);
  }

  private StandbyChunk splitChunk(StandbyLayout layout, int chunkIndex) {
    long[][] planes = new long[layout.getPlaneCount()][ColumnSharing.getWordCount(ROW_COUNT)];
    StandbyLayout.Placement placement = layout.findColumn("diagnoses").orElseThrow();
    for (int row = 0; row < ROW_COUNT; row++) {
      List<String> codes = rows.get(row);
      for (int slot = 0; slot < codes.size(); slot++) {
        BitSet bits = new BitSet();
        IntStream.of(FORMAT.listSetBits(codes.get(slot))).forEach(bits::set);
        FORMAT.forEachMarker(codes.get(slot), codes.subList(0, slot), bits::set);
        for (int bit : bits.stream().toArray()) {
          planes[placement.getFirstPlane(slot) + bit][row / Long.SIZE] |= 1L << row;
        }
      }
    }
    return StandbyChunks.splitPlanes(
        Hashing.hmacSha256(new byte[32]),
        layout,
        StandbyChunkRequest.newBuilder().setChunkIndex(chunkIndex).setRowCount(ROW_COUNT).build(),
        ByteString.EMPTY,
        ColumnSharing.serializePlanes(planes, ROW_COUNT));
  }
}
