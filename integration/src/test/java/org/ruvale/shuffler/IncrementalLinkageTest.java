package org.ruvale.shuffler;

import static com.google.common.collect.Iterables.getOnlyElement;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.ruvale.linkage.EncodingLayout.ENTRY_BYTES;
import static org.ruvale.shuffler.TestEncodings.createEncoding;

import com.google.common.graph.GraphBuilder;
import com.google.common.graph.Graphs;
import com.google.common.graph.MutableGraph;
import com.google.common.io.MoreFiles;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.grpc.StatusRuntimeException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.ruvale.config.ConfigException;
import org.ruvale.config.LinkageSettings;
import org.ruvale.encoding.EncodingSettings;
import org.ruvale.encoding.IdentifierKind;
import org.ruvale.encoding.NameTable;
import org.ruvale.layout.RowIds;
import org.ruvale.linkage.ComponentLinker;
import org.ruvale.linkage.LinkageModel;
import org.ruvale.linker.InProcessLinker;
import org.ruvale.mix.CollisionEstimate;
import org.ruvale.mix.TransportCipher;
import org.ruvale.rpc.RpcChannels;
import org.ruvale.shuffler.epoch.EpochBuilder.Draft;
import org.ruvale.shuffler.ledger.Generation;
import org.ruvale.shuffler.linkers.ClusterSet;
import org.ruvale.shuffler.linkers.LinkJob;
import org.ruvale.shuffler.linkers.LinkerClient;
import org.ruvale.shuffler.linkers.ShardRepairer;
import org.ruvale.shuffler.linkers.Shards;
import org.ruvale.shuffler.linkers.View;
import org.ruvale.shuffler.mix.Mixer;
import org.ruvale.shuffler.mix.RowRange;
import org.ruvale.shuffler.runtime.HealthMonitor;

/**
 * The published persons are a function of the live encodings and the model, whatever came before.
 */
@Tag("cluster")
class IncrementalLinkageTest {
  private static final long LARGE_BLOCK = -1;

  @TempDir Path directory;
  private final TestSites sites = new TestSites();

  @ParameterizedTest(name = "seed {0}, {1} linkers, mixes of {2}")
  @CsvSource({"1,1,1000", "2,2,37", "3,3,100", "4,5,64000"})
  void equalsAllPairsLinkageAfterEveryBatch(long seed, int linkerCount, int maxMixRows)
      throws Exception {
    Random random = new Random(seed);
    try (TestLinkage linkage = new TestLinkage(directory, sites, linkerCount, maxMixRows)) {
      Map<List<Long>, Long> previousPersons = Map.of();
      for (int epoch = 0; epoch < 25; epoch++) {
        appendRows(random, 1 + random.nextInt(random.nextBoolean() ? 5 : 200), 600, 0);
        if (random.nextInt(5) == 0) {
          var _ = linkage.linkNewRows(); // An epoch that is abandoned, and built from other mixes.
          appendRows(random, 10, 600, 0);
        }
        linkage.publishDraft(linkage.linkNewRows());
        Map<List<Long>, Long> persons = linkage.readPersons();
        assertThat(persons.keySet()).isEqualTo(linkAllPairs(linkage.generation.state().getModel()));
        assertThat(persons.values()).doesNotHaveDuplicates();
        previousPersons.forEach((rows, personId) ->
            assertThat(persons.getOrDefault(rows, personId)).isEqualTo(personId));
        previousPersons = persons;
        if (random.nextInt(5) == 0) {
          linkage.reloadState();
        }
      }
      assertThat(previousPersons.keySet()).anyMatch(rows -> rows.size() > 3);
      assertThat(linkage.manifest.getSegmentDigestsCount()).isLessThan(10);
      assertThat(linkage.manifest.getTombstoneDigestsCount()).isLessThan(8);
    }
  }

  @ParameterizedTest(name = "seed {0}, mixes of {1}")
  @CsvSource({"31,1000", "32,37"})
  void undisclosedWithdrawalsLeaveTheLayoutAtOnce(long seed, int maxMixRows) throws Exception {
    Random random = new Random(seed);
    try (TestLinkage linkage = new TestLinkage(directory, sites, 2, maxMixRows)) {
      for (int epoch = 0; epoch < 30; epoch++) {
        Callable<Draft> task =
            switch (epoch % 10) {
              case 3 -> linkage.builder.prepareRefit(linkage.generation, epoch);
              case 7 -> linkage.prepareRelink(1);
              default -> null;
            };
        appendRows(random, epoch == 0 ? 1000 : 1 + random.nextInt(150), 600, 0);
        Map<Integer, Long> maxCounts = Map.of(0, 0L, 1, random.nextLong(5), 2, random.nextLong(20));
        if (random.nextInt(5) == 0) {
          var _ = linkage.linkNewRows(maxCounts); // An epoch that is abandoned.
        }
        linkage.publishDraft(linkage.linkNewRows(maxCounts));
        assertThatLayoutHasTheLiveRows(linkage);
        if (task != null) {
          linkage.publishDraft(linkage.catchUp(task.call()));
          assertThatLayoutHasTheLiveRows(linkage);
        }
        if (random.nextInt(4) == 0) {
          linkage.reloadState();
        }
        if (epoch % 10 == 9) {
          assertThat(linkage.generation.getUndisclosedWithdrawals().countWithdrawals(0))
              .isPositive();
          linkage.publishDraft(linkage.linkNewRows());
          assertThat(linkage.readPersons().keySet())
              .isEqualTo(linkAllPairs(linkage.generation.state().getModel()));
        }
      }
    }
  }

  @Test
  void linkersReceiveNothingOfAnUndisclosedWithdrawal() throws Exception {
    Random random = new Random(1);
    try (TestLinkage linkage = new TestLinkage(directory, sites, 2, 100)) {
      long first = sites.appendRow(0, createEncoding(0, 0, random, 1));
      long second = sites.appendRow(1, createEncoding(0, 0, random, 2));
      sites.appendRow(2, createEncoding(0, 0, random, 1, 2));
      linkage.publishDraft(linkage.linkNewRows());
      long personId = getOnlyElement(linkage.readPersons().values());
      Generation before = linkage.generation;

      sites.appendRow(2, null);
      linkage.publishDraft(linkage.linkNewRows(Map.of(2, 0L)));
      assertThat(linkage.readPersons()).isEqualTo(Map.of(List.of(first, second), personId));
      assertThat(linkage.generation.getPosition()).isEqualTo(before.getPosition());
      View view = View.createIncremental(linkage.generation, before.state(), 0);
      assertThat(view.message().getNewRemovalsList()).isEmpty();
      assertThat(view.countLiveRecords()).isEqualTo(3);
      assertThat(View.createComplete(linkage.generation).countLiveRecords()).isEqualTo(3);

      linkage.publishDraft(linkage.linkNewRows());
      assertThat(linkage.readPersons()).containsOnlyKeys(List.of(first), List.of(second));
    }
  }

  @Test
  @ExpectedToFail(
      value = "Linkers cluster a withdrawn record until a mix has room for its withdrawal",
      withExceptions = AssertionError.class)
  void undisclosedWithdrawalSeparatesThePersonsThatOnlyItsRecordLinked() throws Exception {
    Random random = new Random(1);
    try (TestLinkage linkage = new TestLinkage(directory, sites, 2, 100)) {
      sites.appendRow(0, createEncoding(0, 0, random, 1));
      sites.appendRow(1, createEncoding(0, 0, random, 2));
      sites.appendRow(2, createEncoding(0, 0, random, 1, 2));
      linkage.publishDraft(linkage.linkNewRows());
      sites.appendRow(2, null);
      linkage.publishDraft(linkage.linkNewRows(Map.of(2, 0L)));
      assertThat(linkage.readPersons()).hasSize(2);
    }
  }

  private void assertThatLayoutHasTheLiveRows(TestLinkage linkage) throws IOException {
    Map<List<Long>, Long> persons = linkage.readPersons();
    assertThat(persons.keySet().stream().flatMap(List::stream))
        .containsExactlyInAnyOrderElementsOf(sites.getLiveEncodings().keySet());
    assertThat(persons.values()).doesNotHaveDuplicates();
  }

  /** The shares vary so that the large block stays split, or crosses the limit both ways. */
  @ParameterizedTest(name = "seed {0}, {1} linkers, {2} in the large block")
  @CsvSource({"5,1,0.9", "6,3,0.9", "7,3,0.27", "8,4,0.28"})
  void equalsRelinkWithAnOversizedBlock(long seed, int linkerCount, double largeBlockShare)
      throws Exception {
    Random random = new Random(seed);
    try (TestLinkage linkage = new TestLinkage(directory, sites, linkerCount, 300)) {
      for (int epoch = 0; epoch < 30; epoch++) {
        int rowCount = epoch == 0 ? 2000 : 1 + random.nextInt(random.nextBoolean() ? 3 : 150);
        appendRows(random, rowCount, 600, largeBlockShare);
        linkage.publishDraft(linkage.linkNewRows());
        assertThat(linkage.readPersons().keySet()).isEqualTo(relinkFromScratch(linkage));
      }
    }
  }

  /** Copies differ in what they have erased, since one linker misses each compaction. */
  @ParameterizedTest(name = "seed {0}, {1} in the large block")
  @CsvSource({"41,0.9", "42,0.28"})
  void equalsRelinkAfterCompactions(long seed, double largeBlockShare) throws Exception {
    Random random = new Random(seed);
    try (TestLinkage linkage = new TestLinkage(directory, sites, 3, 300)) {
      for (int epoch = 0; epoch < 6; epoch++) {
        appendRows(random, epoch == 0 ? 2000 : 200, 600, largeBlockShare);
        linkage.publishDraft(linkage.linkNewRows());
        assertThat(linkage.readPersons().keySet()).isEqualTo(relinkFromScratch(linkage));

        appendRows(random, 20, 600, largeBlockShare);
        var _ = linkage.linkNewRows(); // Its mixes follow the published position in the shards.
        String linker = linkage.linkerNames.get(epoch % 3);
        linkage.stopLinker(linker);
        linkage.compactShards();
        linkage.startLinker(linker);
      }
    }
  }

  @Test
  void compactionErasesExactlyTheDisclosedRemovalsWithoutASite() throws Exception {
    Random random = new Random(43);
    try (TestLinkage linkage = new TestLinkage(directory, sites, 1, 300)) {
      IntStream.range(0, 600)
          .forEach(id -> sites.appendRow(id, createEncoding(id, 0, random, id / 2)));
      linkage.publishDraft(linkage.linkNewRows());
      Map<Long, byte[]> encodings = sites.getLiveEncodings();
      Callable<Draft> earlierRefit = linkage.builder.prepareRefit(linkage.generation, 1);
      IntStream.range(0, 300).forEach(id -> sites.appendRow(id, null));
      linkage.publishDraft(linkage.linkNewRows(Map.of(0, 0L)));
      Set<Long> liveRowIds = sites.getLiveEncodings().keySet();
      sites.beforePull =
          () -> {
            throw new IllegalStateException("the site is unreachable");
          };

      linkage.compactShards();

      ByteArrayOutputStream files = new ByteArrayOutputStream();
      for (Path path : MoreFiles.listFiles(linkage.getShardDirectory("linker-1"))) {
        Files.copy(path, files);
      }
      byte[] content = files.toByteArray();
      encodings.forEach((rowId, encoding) ->
          assertThat(Bytes.indexOf(content, Arrays.copyOf(encoding, ENTRY_BYTES)) >= 0)
              .as("row %x is stored", rowId)
              .isEqualTo(liveRowIds.contains(rowId) || RowIds.getSiteIndex(rowId) == 0));
      assertThatThrownBy(earlierRefit::call).isInstanceOf(LinkJob.ErasedRecordException.class);
    }
  }

  @Test
  void largeNetworkKeepsTheModelOfItsFirstSample() throws Exception {
    Random random = new Random(44);
    try (TestLinkage linkage = new TestLinkage(directory, sites, 2, 300)) {
      Set<ByteString> models = new HashSet<>();
      for (int epoch = 1; epoch <= 2; epoch++) {
        appendRows(random, 300, 600, 0);
        Generation base = linkage.generation;
        RowRange range = new RowRange(base, sites.getRowCounts(), epoch * 5_000_000L);
        Generation mixed = linkage.builder.mixer().mixRows(range, Mixer.createNonce());
        linkage.publishDraft(
            linkage.builder.linkMixedRows(base, 0, mixed.discloseWithdrawals(Map.of())));
        ByteString model = linkage.generation.state().getModel();
        assertThat(linkage.readPersons().keySet()).isEqualTo(linkAllPairs(model));
        models.add(model);
      }
      assertThat(models).hasSize(1);
    }
  }

  @Test
  void eachLinkerDecryptsOnlyItsShareOfTheMixes() throws Exception {
    try (TestLinkage linkage = new TestLinkage(directory, sites, 5, 50)) {
      appendRows(new Random(1), 1000, 600, 0);
      linkage.publishDraft(linkage.linkNewRows());
      assertThat(linkage.generation.getPosition().getMixCount()).isEqualTo(20);
      assertThat(linkage.linkers.values())
          .extracting(InProcessLinker::getDecryptedMixCount)
          .containsExactly(4, 4, 4, 4, 4);
      assertThat(linkage.readPersons().keySet())
          .isEqualTo(linkAllPairs(linkage.generation.state().getModel()));
    }
  }

  @Test
  void pullsOnlyTheMixesOfAFailedShufflerAgainAndInTheSameOrder() throws Exception {
    appendRows(new Random(18), 3000, 2000, 0);
    try (TestLinkage linkage = new TestLinkage(directory, sites, 2, 50)) {
      ByteString nonce = Mixer.createNonce();
      List<Long> expectedOrder = mixRows(linkage, nonce);
      AtomicInteger pullCount = new AtomicInteger();
      sites.beforePull =
          () -> {
            if (pullCount.incrementAndGet() == 40 * TestSites.SITE_COUNT) {
              linkage.shufflers.getLast().close();
            }
          };

      assertThat(mixRows(linkage, nonce)).isEqualTo(expectedOrder);
      // Of the 60 mixes, 18 are prefetched or in flight, and the failed shuffler has a third of
      // those.
      assertThat(pullCount).hasValueBetween(60 * TestSites.SITE_COUNT, 66 * TestSites.SITE_COUNT);
    }
  }

  @Test
  void relinkWritesOnlyTheRunsOfAFailedShufflerAgain() throws Exception {
    appendRows(new Random(19), 3600, 2000, 0);
    try (TestLinkage linkage = new TestLinkage(directory, sites, 2, 64)) {
      Mixer mixer = linkage.builder.mixer().withSource(sites, linkage.shufflers.getLast()::close);

      Generation mixed = mixer.remixRows(sites.getRange(Generation.createEmpty(1, 1)));

      assertThat(Longs.asList(linkage.readRowIds(mixed)))
          .containsExactlyInAnyOrderElementsOf(sites.getLiveEncodings().keySet());
      // Five of the 15 runs are pulled twice. Each rounds its rows of each site up or down.
      assertThat(sites.getCoarseRowCount() - 3600).isBetween(1200 - 15, 1200 + 15);
    }
  }

  @Test
  void leaseHolderSendsTheMixesOfAShufflerThatReachesNoLinker() throws Exception {
    try (TestLinkage linkage = new TestLinkage(directory, sites, 2, 50)) {
      appendRows(new Random(20), 1000, 600, 0);
      linkage.disconnectShufflerFromLinkers();

      linkage.publishDraft(linkage.linkNewRows());

      assertThat(linkage.linkerClient.locateShards(linkage.generation.getPosition()).values())
          .containsExactly(-1L, -1L);
      assertThat(linkage.readPersons().keySet())
          .isEqualTo(linkAllPairs(linkage.generation.state().getModel()));
    }
  }

  @Test
  void jobLeavesOutALinkerThatReachesNoPeer() throws Exception {
    try (TestLinkage linkage = new TestLinkage(directory, sites, 3, 1000)) {
      appendRows(new Random(21), 8000, 8000, 0);
      linkage.publishDraft(linkage.linkNewRows());
      linkage.disconnectLinkerFromPeers("linker-2");

      ClusterSet clusters =
          LinkJob.computeClusters(linkage.linkerClient, View.createComplete(linkage.generation));

      assertThat(
              IntStream.range(0, linkage.generation.getPosition().getSerialCount())
                  .filter(clusters::containsSerial))
          .hasSize(linkage.generation.countLiveRecords());
    }
  }

  @Test
  void nodeThatLeavesTheDescriptionIsDownUntilItReturns() throws Exception {
    AtomicBoolean isMember = new AtomicBoolean(true);
    try (TestLinkage linkage = new TestLinkage(directory, sites, 1, 1000);
        HealthMonitor health =
            new HealthMonitor(name -> {
              if (!isMember.get()) {
                throw new ConfigException("the network has no node " + name);
              }
              return linkage.getChannel(name);
            })) {
      for (boolean expected : List.of(true, false, true)) {
        isMember.set(expected);
        TestLinkage.waitUntil(() -> health.isLive("linker-1") == expected);
      }
      assertThat(health.getUptime("linker-1")).isPositive();
    }
  }

  @Test
  void mixOfTheLargestEncodingsFitsInOneMessage() {
    var settings =
        new EncodingSettings(
            1,
            Collections.nCopies(LinkageSettings.MAX_EXTRA_IDENTIFIERS, IdentifierKind.values()[0]),
            NameTable.getBuiltIn(),
            150_000,
            true);
    // A relink's runs also have each row's token and id.
    long rowSize =
        settings.getEncodingBytes()
            + TransportCipher.OVERHEAD_BYTES
            + TransportCipher.RECORD_TOKEN_BYTES
            + 2L * Long.BYTES;
    assertThat(rowSize * Mixer.DEFAULT_MAX_MIX_ROWS).isLessThan(RpcChannels.MAX_MESSAGE_BYTES);
  }

  @Test
  void mergesAndSplitsPersonsAndKeepsTheirIds() throws Exception {
    Random random = new Random(1);
    try (TestLinkage linkage = new TestLinkage(directory, sites, 3, 100)) {
      long first = sites.appendRow(0, createEncoding(0, 0, random, 1));
      long second = sites.appendRow(3, createEncoding(0, 0, random, 1));
      long third = sites.appendRow(1, createEncoding(0, 0, random, 2));
      linkage.publishDraft(linkage.linkNewRows());
      long personId = linkage.readPersons().get(List.of(first, second));

      long bridge = sites.appendRow(2, createEncoding(0, 0, random, 1, 2));
      linkage.publishDraft(linkage.linkNewRows());
      assertThat(linkage.readPersons())
          .isEqualTo(Map.of(List.of(first, second, third, bridge), personId));

      sites.appendRow(2, null);
      linkage.publishDraft(linkage.linkNewRows());
      assertThat(linkage.readPersons()).hasSize(2).containsEntry(List.of(first, second), personId);

      long thirdPersonId = linkage.readPersons().get(List.of(third));
      long corrected = sites.appendRow(1, createEncoding(0, 0, random, 3));
      linkage.publishDraft(linkage.linkNewRows());
      assertThat(linkage.readPersons()).hasSize(2).containsEntry(List.of(corrected), thirdPersonId);
    }
  }

  @Test
  void backgroundRelinkAndRefitCatchUpWithLaterEpochs() throws Exception {
    Random random = new Random(9);
    try (TestLinkage linkage = new TestLinkage(directory, sites, 3, 200)) {
      appendRows(random, 2000, 600, 0.5);
      linkage.publishDraft(linkage.linkNewRows());
      for (int round = 0; round < 4; round++) {
        Callable<Draft> task =
            round % 2 == 0
                ? linkage.prepareRelink(2 + round)
                : linkage.builder.prepareRefit(linkage.generation, round);
        for (int epoch = 0; epoch < 3; epoch++) {
          appendRows(random, 60, 600, 0.5);
          linkage.publishDraft(linkage.linkNewRows());
        }
        linkage.publishDraft(linkage.catchUp(task.call()));
        assertThat(linkage.readPersons().keySet()).isEqualTo(relinkFromScratch(linkage));
      }
      assertThat(linkage.generation.state().getKeyVersion()).isEqualTo(4);
    }
  }

  @Test
  void replacesTheEncodingsOfASmallNetworkWithinAnEpoch() throws Exception {
    Random random = new Random(14);
    try (TestLinkage linkage = new TestLinkage(directory, sites, 3, 200)) {
      appendRows(random, 1000, 600, 0);
      linkage.publishDraft(linkage.linkNewRows());
      Map<List<Long>, Long> earlierPersons = linkage.readPersons();
      assertThat(linkage.generation.hasObsoleteEncodings(1000)).isFalse();
      assertThat(linkage.generation.hasObsoleteEncodings(1_000_000)).isTrue();

      appendRows(random, 200, 600, 0);
      linkage.generation = linkage.builder.replaceEncodings(linkage.generation, 1_000_000);
      linkage.publishDraft(linkage.linkNewRows());
      Map<List<Long>, Long> persons = linkage.readPersons();
      assertThat(persons.keySet()).isEqualTo(linkAllPairs(linkage.generation.state().getModel()));
      earlierPersons.forEach(
          (rows, personId) -> assertThat(persons.getOrDefault(rows, personId)).isEqualTo(personId));
    }
  }

  @Test
  void pullsNoCoarseBlocksOnceTheCollisionCounterHasRuledThemOut() throws Exception {
    Random random = new Random(15);
    try (TestLinkage linkage = new TestLinkage(directory, sites, 3, 200)) {
      appendRows(random, 500, 600, 0);
      linkage.publishDraft(linkage.linkNewRows());
      Draft coarseRelink = linkage.prepareRelink(2).call();
      assertThat(sites.getCoarseRowCount()).isEqualTo(1000);

      linkage.generation = linkage.generation.withBlocksFor(new CollisionEstimate(500, 1, 1));
      // The site with the households is unavailable for this estimate.
      linkage.generation = linkage.generation.withBlocksFor(new CollisionEstimate(500, 0, 0));
      assertThat(linkage.generation.state().getBlocks().getHiddenRelativeShare()).isEqualTo(1);
      appendRows(random, 200, 600, 0);
      linkage.publishDraft(linkage.linkNewRows());
      linkage.publishDraft(linkage.catchUp(coarseRelink));
      assertThat(linkage.generation.hasObsoleteEncodings(700)).isTrue();

      linkage.publishDraft(linkage.prepareRelink(2).call());
      assertThat(linkage.generation.hasObsoleteEncodings(700)).isFalse();
      assertThat(linkage.generation.hasObsoleteEncodings(1_000_000)).isTrue();
      assertThat(sites.getCoarseRowCount()).isEqualTo(1000);
    }
  }

  @Test
  void survivesAStoppedLinkerAndRepairsOldEmptyAndCorruptShards() throws Exception {
    Random random = new Random(10);
    try (TestLinkage linkage = new TestLinkage(directory, sites, 3, 200)) {
      appendRows(random, 1500, 1500, 0.2);
      linkage.publishDraft(linkage.linkNewRows());
      for (String linker : linkage.linkerNames) {
        appendRows(random, 100, 1500, 0.2);
        var _ = linkage.linkNewRows(); // The stopped linker keeps mixes that are never published.
        linkage.stopLinker(linker);
        linkage.publishDraft(linkage.linkNewRows());
        assertThat(linkage.readPersons().keySet()).isEqualTo(relinkFromScratch(linkage));
        damageShards(linkage.getShardDirectory(linker), random, true);
        linkage.startLinker(linker);
        linkage.repairShards();
      }
      linkage.stopLinker("linker-1");
      linkage.repairShards();
      linkage.stopLinker("linker-2");
      appendRows(random, 300, 1500, 0.2);
      linkage.publishDraft(linkage.linkNewRows());
      assertThat(linkage.readPersons().keySet()).isEqualTo(relinkFromScratch(linkage));
    }
  }

  @Test
  void shardsOfALinkerThatCannotWriteHaveTwoCopiesElsewhere() throws Exception {
    try (TestLinkage linkage = new TestLinkage(directory, sites, 3, 200);
        ShardRepairer repairer = new ShardRepairer(linkage.linkerClient, Duration.ofMillis(100))) {
      appendRows(new Random(23), 300, 300, 0);
      linkage.publishDraft(linkage.linkNewRows());
      linkage.stopLinker("linker-2");
      Path shardDirectory = linkage.getShardDirectory("linker-2");
      MoreFiles.deleteRecursively(shardDirectory);
      linkage.startLinker("linker-2");
      Files.delete(shardDirectory);

      var position = linkage.generation.getPosition();
      var expectedMasks = Map.of("linker-1", -1L, "linker-2", 0L, "linker-3", -1L);
      TestLinkage.waitUntil(() -> repairer.repairShards(position, Set.of()).equals(expectedMasks));

      Files.createDirectory(shardDirectory);
      TestLinkage.waitUntil(() ->
          repairer
              .repairShards(position, Set.of())
              .equals(Shards.assignShards(linkage.linkerNames)));
    }
  }

  @Test
  void refusesToLinkWithoutEveryShard() throws Exception {
    Random random = new Random(11);
    try (TestLinkage linkage = new TestLinkage(directory, sites, 3, 200)) {
      appendRows(random, 500, 500, 0);
      linkage.publishDraft(linkage.linkNewRows());
      linkage.stopLinker("linker-1");
      linkage.stopLinker("linker-2");
      appendRows(random, 10, 500, 0);
      assertThatThrownBy(linkage::linkNewRows).hasMessageContaining("no current copy");
    }
  }

  @Test
  void neverServesARecordThatIsCorruptedWhileRunning() throws Exception {
    Random random = new Random(12);
    try (TestLinkage linkage = new TestLinkage(directory, sites, 1, 2000)) {
      appendRows(random, 2000, 100_000, 0);
      linkage.publishDraft(linkage.linkNewRows());
      damageShards(linkage.getShardDirectory("linker-1"), random, false);
      assertThatThrownBy(linkage.builder.prepareRefit(linkage.generation, 1)::call)
          .isInstanceOf(IOException.class);
      assertThat(
              linkage.linkerClient.locateShards(linkage.generation.getPosition()).get("linker-1"))
          .isNotEqualTo(-1L);
    }
  }

  @Test
  void repeatsTheMixesOfAPlanAndFencesAFormerLeaseHolder() throws Exception {
    appendRows(new Random(13), 900, 100_000, 0);
    try (TestLinkage linkage = new TestLinkage(directory, sites, 2, 300)) {
      ByteString nonce = Mixer.createNonce();
      List<Long> order = mixRows(linkage, nonce);
      assertThat(mixRows(linkage, nonce)).isEqualTo(order);
      assertThat(mixRows(linkage, Mixer.createNonce()))
          .isNotEqualTo(order)
          .containsExactlyInAnyOrderElementsOf(order);
      // With three equal sites, a third of all adjacent serials share a site.
      long sameSiteCount = 0;
      for (int serial = 1; serial < order.size(); serial++) {
        sameSiteCount += order.get(serial) >> 32 == order.get(serial - 1) >> 32 ? 1 : 0;
      }
      assertThat(sameSiteCount / (double) order.size()).isBetween(0.22, 0.45);

      var position = linkage.generation.getPosition();
      new LinkerClient(() -> linkage.linkerNames, linkage.linkerClient.health(), 2)
          .locateShards(position);
      assertThatThrownBy(() -> linkage.linkerClient.commitMix("linker-1", position))
          .isInstanceOf(StatusRuntimeException.class)
          .hasMessageContaining("lease_token 1 precedes 2");
    }
  }

  @Test
  void relinkMixesRowsRegardlessOfTheirPositionInTheLog() throws Exception {
    appendRows(new Random(16), 3000, 1_000_000, 0);
    try (TestLinkage linkage = new TestLinkage(directory, sites, 2, 300)) {
      RowRange range = sites.getRange(Generation.createEmpty(1, 1));
      long[] rowIds = linkage.readRowIds(linkage.builder.mixer().remixRows(range));
      // Each site has about 1,000 rows. Mixes in the order of the logs would start with a mean of
      // 50.
      assertThat(
              IntStream.range(0, 200)
                  .map(serial -> RowIds.getRowIndex(rowIds[serial]))
                  .average()
                  .orElseThrow())
          .isBetween(400.0, 600.0);
      TestLinkage.SHUFFLERS.forEach(
          name -> assertThat(directory.resolve(name, "scratch")).isEmptyDirectory());
    }
  }

  @Test
  void uniformShuffleSpreadsTheEncodingsAfterALargeWithdrawal() throws Exception {
    Random random = new Random(24);
    try (TestLinkage linkage = new TestLinkage(directory, sites, 2, 400)) {
      IntStream.range(0, 1000).forEach(id -> sites.appendRow(3 * id, createEncoding(0, 0, random)));
      linkage.publishDraft(linkage.linkNewRows());
      IntStream.range(0, 1000).forEach(id -> sites.appendRow(3 * id, null));
      IntStream.range(3000, 3600).forEach(id -> sites.appendRow(id, createEncoding(0, 0, random)));
      Generation mixed = linkage.builder.mixer().remixRows(sites.getRange(linkage.generation));
      assertThat(mixed.getUndisclosedWithdrawals().countWithdrawals(0)).isEqualTo(1000);
      // A third of the first half is from that site. Consecutive parts would have none there.
      assertThat(
              Arrays.stream(linkage.readRowIds(mixed), 1000, 1300)
                  .filter(rowId -> RowIds.getSiteIndex(rowId) == 0)
                  .count())
          .isBetween(60L, 140L);
    }
  }

  @Test
  void mixesARecordThatIsWithdrawnBeforeTheCutAsCoverAndPublishesNoRowOfIt() throws Exception {
    try (TestLinkage linkage = new TestLinkage(directory, sites, 2, 300)) {
      appendRows(new Random(17), 30, 1_000_000, 0);
      linkage.publishDraft(linkage.linkNewRows());
      Generation base = linkage.generation;
      byte[] encoding = sites.getLiveEncodings().values().iterator().next();
      // Record 0 is withdrawn, 1 is withdrawn and added again, and 2 is only added.
      for (int recordId : List.of(0, 1, 2)) {
        sites.appendRow(recordId, encoding);
      }
      sites.appendRow(0, null);
      sites.appendRow(1, null);
      sites.appendRow(1, encoding);

      Generation mixed = linkage.builder.mixer().remixRows(sites.getRange(base), true);

      assertThat(mixed.getPosition().getSerialCount() - base.getPosition().getSerialCount())
          .isEqualTo(3);
      assertThat(mixed.getUndisclosedWithdrawals().listSerials(mixed.ledger()).cardinality())
          .isOne();
      assertThat(mixed.countLiveRecords()).isEqualTo(base.countLiveRecords() + 2);
    }
  }

  @Test
  void reportsTheFirstMixOnceAndOnlyAfterItIsPulled() throws Exception {
    appendRows(new Random(14), 900, 100_000, 0);
    try (TestLinkage linkage = new TestLinkage(directory, sites, 2, 300)) {
      AtomicInteger callCount = new AtomicInteger();
      var mixer = linkage.builder.mixer().withSource(sites, callCount::incrementAndGet);
      ByteString nonce = Mixer.createNonce();
      List<Integer> missingRows = List.of(10_000, 0, 0);
      Generation base = Generation.createEmpty(1, 1);
      Generation beyondTheLog =
          new Generation(
              base.state().toBuilder().addAllRowCounts(List.of(9_999, 0, 0)).build(),
              base.ledger());
      assertThatThrownBy(
              () -> mixer.mixRows(new RowRange(beyondTheLog, missingRows, 10_000), nonce))
          .hasStackTraceContaining("IndexOutOfBoundsException");
      assertThat(callCount).hasValue(0);
      mixer.mixRows(sites.getRange(base), nonce);
      assertThat(callCount).hasValue(1);
    }
  }

  private List<Long> mixRows(TestLinkage linkage, ByteString nonce) throws Exception {
    return Longs.asList(
        linkage.readRowIds(
            linkage.builder.mixer().mixRows(sites.getRange(Generation.createEmpty(1, 1)), nonce)));
  }

  /** Appends new records, corrections to another person, and withdrawals. */
  private void appendRows(Random random, int rowCount, int recordIdCount, double largeBlockShare) {
    for (int row = 0; row < rowCount; row++) {
      int person = random.nextInt(120);
      long[] blocks =
          Stream.of(
                  random.nextInt(3) == 0 ? (long) person / 2 : null,
                  random.nextInt(3) == 0 ? 1000L + person : null,
                  random.nextDouble() < largeBlockShare ? LARGE_BLOCK : null)
              .filter(block -> block != null)
              .mapToLong(block -> block)
              .toArray();
      sites.appendRow(
          random.nextInt(recordIdCount),
          random.nextInt(5) == 0 ? null : createEncoding(person, 0.2, random, blocks));
    }
  }

  /** Deletes, truncates or flips a byte in each file, or only does the last. */
  private static void damageShards(Path shardDirectory, Random random, boolean anyDamage)
      throws IOException {
    try (Stream<Path> paths = Files.list(shardDirectory)) {
      for (Path path : paths.sorted().toList()) {
        byte[] content = Files.readAllBytes(path);
        int offset = anyDamage ? random.nextInt(content.length) : content.length - 1;
        switch (anyDamage ? random.nextInt(4) : 0) {
          case 0 -> {
            content[offset] ^= 1;
            Files.write(path, content);
          }
          case 1 -> Files.write(path, Arrays.copyOf(content, offset));
          case 2 -> Files.delete(path);
          default -> {}
        }
      }
    }
  }

  /** Links all rows in a new generation, with other serials, under the current model. */
  private Set<List<Long>> relinkFromScratch(TestLinkage linkage) throws Exception {
    Generation generation =
        linkage
            .builder
            .mixer()
            .mixRows(sites.getRange(Generation.createEmpty(2, 1)), Mixer.createNonce())
            .withModelOf(linkage.generation.state());
    ClusterSet clusters =
        LinkJob.computeClusters(linkage.linkerClient, View.createComplete(generation));
    Set<List<Long>> persons = new HashSet<>();
    long[] rowIds = linkage.readRowIds(generation);
    for (int[] cluster : clusters.listLargestFirst()) {
      persons.add(Arrays.stream(cluster).mapToObj(serial -> rowIds[serial]).sorted().toList());
    }
    return persons;
  }

  /** The reference without blocks, shards or serials: it tests all pairs of live records. */
  private Set<List<Long>> linkAllPairs(ByteString model) {
    ComponentLinker linker = new ComponentLinker(LinkageModel.fromBytes(model.toByteArray()));
    Map<Long, byte[]> encodings = sites.getLiveEncodings();
    MutableGraph<Long> graph = GraphBuilder.undirected().build();
    encodings.forEach((left, leftEncoding) -> {
      graph.addNode(left);
      encodings.forEach((right, rightEncoding) -> {
        if (left < right && linker.isCandidate(leftEncoding, rightEncoding)) {
          graph.putEdge(left, right);
        }
      });
    });
    Set<List<Long>> persons = new HashSet<>();
    for (long rowId : encodings.keySet()) {
      List<Long> component = new ArrayList<>(Graphs.reachableNodes(graph, rowId));
      component.sort(Comparator.comparing(encodings::get, Arrays::compareUnsigned));
      if (component.stream().allMatch(member -> member >= rowId)) {
        int[] labels =
            linker.cluster(component.stream().map(encodings::get).toArray(byte[][]::new));
        Map<Integer, List<Long>> clusters = new HashMap<>();
        for (int index = 0; index < labels.length; index++) {
          clusters.computeIfAbsent(labels[index], _ -> new ArrayList<>()).add(component.get(index));
        }
        clusters.values().forEach(rows -> persons.add(rows.stream().sorted().toList()));
      }
    }
    return persons;
  }
}
