package org.ruvale.circuit;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.ruvale.circuit.compact.Route;
import org.ruvale.circuit.compact.Route.ShuffleStage;
import org.ruvale.mpc.circuit.PlanePool;
import org.ruvale.mpc.compact.AdditiveTable;
import org.ruvale.mpc.compact.GroupSchedule;
import org.ruvale.mpc.compact.ShuffleCompaction;
import org.ruvale.mpc.noise.Padding;
import org.ruvale.mpc.party.InMemoryNetwork;
import org.ruvale.mpc.party.Link;
import org.ruvale.mpc.party.PairKeys;
import org.ruvale.mpc.party.Party;
import org.ruvale.mpc.party.Peer;
import org.ruvale.query.plan.Plan;

/**
 * Runs a query twice with the same shares, and changes only the key that one party lacks. Whatever
 * that party receives must change like random bits: a message without a mask from that key would
 * repeat, and a mask that is used twice would repeat in the difference.
 */
class MaskingTest {
  private static final int WINDOW_BITS = 512;

  @ParameterizedTest
  @EnumSource
  void everyReceivedWindowDependsOnTheKeyThatTheReceiverLacks(SampleQuery query) {
    Plan plan = query.compilePlan();
    for (int receiver = 0; receiver < Party.COUNT; receiver++) {
      BitSet difference = recordReceivedBits(party -> runQuery(party, plan), receiver, 10);
      difference.xor(recordReceivedBits(party -> runQuery(party, plan), receiver, 11));
      List<BitSet> windows = new ArrayList<>();
      for (int from = 0; from + WINDOW_BITS <= difference.length(); from += WINDOW_BITS) {
        windows.add(difference.get(from, from + WINDOW_BITS));
      }
      // Ring elements are padded with zeros to 32 bits a stripe, so some windows have fewer
      // changes.
      assertThat(windows).hasSizeGreaterThan(100).allMatch(window -> window.cardinality() > 8);
      assertThat(windows.stream().distinct().count()).isEqualTo(windows.size());
      assertThat((double) difference.cardinality() / difference.length()).isBetween(0.485, 0.51);
    }
  }

  /** In a query, these shares depend on the unknown key even without their mask. */
  @Test
  void anAdditiveShareIsMaskedOnItsWayIntoAShuffle() {
    int wordCount = 64;
    Consumer<Party> protocol =
        party -> {
          try (PlanePool pool = PlanePool.acquire()) {
            AdditiveTable zeros =
                new AdditiveTable(
                    wordCount, List.of(1), List.of(new long[wordCount]), new long[wordCount]);
            ShuffleCompaction.compactTables(
                party,
                List.of(new ShuffleCompaction.Input(zeros, new Padding(6, 0, 0, 0), 0, 0)),
                pool);
          }
        };

    BitSet difference = recordReceivedBits(protocol, 0, 10);
    difference.xor(recordReceivedBits(protocol, 0, 11));

    assertThat(difference.get(0, wordCount * Long.SIZE).cardinality()).isBetween(1_900, 2_200);
  }

  private static BitSet recordReceivedBits(
      Consumer<Party> protocol, int receiver, int unknownKeySeed) {
    byte[][] keys = new byte[Party.COUNT][PairKeys.KEY_BYTES];
    for (int index = 0; index < Party.COUNT; index++) {
      boolean isUnknown = index == Peer.NEXT.getIndex(receiver);
      Arrays.fill(keys[index], (byte) (isUnknown ? unknownKeySeed : index));
    }
    InMemoryNetwork network = new InMemoryNetwork();
    List<byte[]> transcripts =
        network.runParties(outer -> {
          int index = outer.getIndex();
          RecordingLink link =
              new RecordingLink(network.createLink(index), new ByteArrayOutputStream());
          Party party =
              new Party(
                  index, link, new PairKeys(keys[index], keys[Peer.PREVIOUS.getIndex(index)]));
          protocol.accept(party);
          return link.received().toByteArray();
        });
    return BitSet.valueOf(transcripts.get(receiver));
  }

  private static void runQuery(Party party, Plan plan) {
    int index = party.getIndex();
    long[] record = plan.columns().stream().mapToLong(column -> column.getRange().min()).toArray();
    List<TestBucket> buckets =
        List.of(
            TestBucket.generate(new Random(1), 2, 5_000, _ -> record),
            TestBucket.generate(new Random(2), 5, 500, _ -> record));
    QueryCircuit circuit = new QueryCircuit(plan, index);
    List<Chunk> chunks =
        buckets.stream().map(bucket -> bucket.createChunk(plan, index, 1)).toList();
    circuit.listDerivations().forEach(derivation -> derivation.derive(party, chunks.getLast()));
    long[] partial = circuit.evaluateJobs(party, planJobs(party, circuit, chunks), 0).totals();
    circuit.getRelease().release(party, partial, TestRuns.createKeys(index), new byte[1]);
  }

  /** Takes the larger chunk along every route, with each party in each role of a shuffle. */
  private static List<ChunkJob> planJobs(Party party, QueryCircuit circuit, List<Chunk> chunks) {
    List<ChunkJob> jobs =
        new ArrayList<>(
            TestRuns.planJobs(
                party,
                circuit,
                chunks,
                (x, capacity) -> new ChunkJob(x, Route.DENSE, capacity, 0)));
    ChunkJob large = jobs.getFirst();
    GroupSchedule schedule = GroupSchedule.listSchedules(large.capacity().value(), 1e-11).get(7);
    for (ShuffleStage stage : ShuffleStage.values()) {
      for (int role = 0; role < 2 * Party.COUNT; role++) {
        Route route = new Route(role < Party.COUNT ? schedule : null, stage);
        jobs.add(new ChunkJob(large.chunk(), route, large.capacity(), 0));
      }
    }
    return jobs;
  }

  private record RecordingLink(Link link, ByteArrayOutputStream received) implements Link {
    @Override
    public void send(Peer peer, MemorySegment bytes) {
      link.send(peer, bytes);
    }

    @Override
    public void flush() {
      link.flush();
    }

    @Override
    public void receive(Peer peer, MemorySegment bytes) {
      link.receive(peer, bytes);
      received.writeBytes(bytes.toArray(ValueLayout.JAVA_BYTE));
    }
  }
}
