package org.ruvale.mpc.sum;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.foreign.MemorySegment;
import java.lang.management.ManagementFactory;
import java.lang.ref.Reference;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.BiConsumer;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import javax.management.JMException;
import javax.management.ObjectName;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.ruvale.mpc.Shares;
import org.ruvale.mpc.check.LocalReplay;
import org.ruvale.mpc.circuit.PlanePool;
import org.ruvale.mpc.party.InMemoryNetwork;
import org.ruvale.mpc.party.Link;
import org.ruvale.mpc.party.PairKeys;
import org.ruvale.mpc.party.Party;
import org.ruvale.mpc.party.Peer;
import org.ruvale.mpc.party.SharedPlane;
import org.ruvale.mpc.sum.ProductSums.Pair;

/** Measures the live arrays of one party's run and replay together, at each large message. */
class SortMemoryTest {
  /** The lanes of four blocks with 4,096 sentinels each. */
  private static final int WORD_COUNT = 768;

  private static final int LANE_COUNT = WORD_COUNT * Long.SIZE;

  /** The sort's middle party if the dealer is 0. It applies both permutations of a shuffle. */
  private static final int MEASURED_PARTY = 2;

  /** Excludes byte arrays, since the transcript has its own estimate. */
  private static final Pattern ARRAY_ROW = Pattern.compile("(\\d+) +\\[[SIJ] ");

  @ParameterizedTest
  @CsvSource({
    "4096,0,0,0",
    "4096,1,64,0",
    "4,16,64,0",
    "4096,16,64,0",
    "4096,16,1,0",
    "4096,4,12,4"
  })
  void runAndReplayFitTheEstimate(int keyCount, int columnCount, int width, int productCount) {
    int keyWidth = Integer.numberOfTrailingZeros(keyCount);
    List<Pair> products = IntStream.range(0, productCount).mapToObj(x -> new Pair(x, x)).toList();
    LaneSums sums =
        columnCount == 0
            ? new SortedCounts(keyWidth, keyCount)
            : new SortedSums(keyWidth, keyCount, Collections.nCopies(columnCount, width), products);
    long[][] planes =
        Shares.generatePlanes(new Random(1), keyWidth + width * columnCount, WORD_COUNT);
    Queue<byte[]> messages = new ArrayDeque<>();
    var network = new InMemoryNetwork();
    network.runParties(outer -> {
      int index = outer.getIndex();
      Link link = network.createLink(index);
      BiConsumer<Peer, MemorySegment> receiver =
          (peer, bytes) -> {
            link.receive(peer, bytes);
            if (index == MEASURED_PARTY) {
              messages.add(bytes.toArray(JAVA_BYTE));
            }
          };
      var recording = new CallbackLink(link::send, link::flush, receiver);
      return computeSums(sums, index, recording, Shares.sharePlanes(planes, index, 1), () -> {});
    });

    var playback =
        new CallbackLink(
            (_, _) -> {},
            () -> {},
            (_, bytes) -> bytes.copyFrom(MemorySegment.ofArray(messages.remove())));
    List<SharedPlane> shares = Shares.sharePlanes(planes, MEASURED_PARTY, 1);
    var peakBytes = new LongAccumulator(Math::max, 0);
    long baselineBytes = measureArrayBytes();
    try {
      computeSums(
          sums, MEASURED_PARTY, playback, shares, () -> peakBytes.accumulate(measureArrayBytes()));
    } finally {
      Reference.reachabilityFence(planes);
    }

    long peakBitsPerLane = Byte.SIZE * (peakBytes.get() - baselineBytes) / LANE_COUNT;
    assertThat(peakBitsPerLane).isPositive().isLessThan(sums.estimateMemoryBitsPerLane());
  }

  /** Calls {@code sampler} in both runs, whenever a message has at least a byte for each lane. */
  private static long[] computeSums(
      LaneSums sums, int index, Link link, List<SharedPlane> shares, Runnable sampler) {
    byte[] key = new byte[PairKeys.KEY_BYTES];
    new Random(index).nextBytes(key);
    PairKeys keys = PairKeys.exchange(link, key);
    PlanePool pool = PlanePool.acquire();
    BiConsumer<Peer, MemorySegment> sampleMemory =
        (_, bytes) -> {
          if (bytes.byteSize() >= LANE_COUNT) {
            sampler.run();
          }
        };
    return LocalReplay.computeSums(
        new Party(index, link, keys),
        run -> {
          var sampling =
              new CallbackLink(
                  sampleMemory.andThen(run::send), run::flush, sampleMemory.andThen(run::receive));
          var party = new Party(index, sampling, keys.deriveKeys("sort"), run::verifyOpening);
          return sums.evaluate(party, 0, shares, WORD_COUNT, pool);
        });
  }

  /** The class histogram follows a full collection, and is not rounded to the heap's regions. */
  private static long measureArrayBytes() {
    try {
      Object histogram =
          ManagementFactory.getPlatformMBeanServer()
              .invoke(
                  new ObjectName("com.sun.management:type=DiagnosticCommand"),
                  "gcClassHistogram",
                  new Object[] {new String[0]},
                  new String[] {String[].class.getName()});
      return ARRAY_ROW
          .matcher(histogram.toString())
          .results()
          .mapToLong(row -> Long.parseLong(row.group(1)))
          .sum();
    } catch (JMException e) {
      throw new IllegalStateException("cannot read the class histogram", e);
    }
  }

  private record CallbackLink(
      BiConsumer<Peer, MemorySegment> sender,
      Runnable flusher,
      BiConsumer<Peer, MemorySegment> receiver)
      implements Link {
    @Override
    public void send(Peer peer, MemorySegment bytes) {
      sender.accept(peer, bytes);
    }

    @Override
    public void flush() {
      flusher.run();
    }

    @Override
    public void receive(Peer peer, MemorySegment bytes) {
      receiver.accept(peer, bytes);
    }
  }
}
