package org.ruvale.mpc.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.ruvale.mpc.party.CorruptShareException;
import org.ruvale.mpc.party.InMemoryNetwork;
import org.ruvale.mpc.party.Party;
import org.ruvale.mpc.party.Peer;

class LocalReplayTest {
  /** Spans several blocks of a transcript, and ends inside one. */
  private static final int WORD_COUNT = 5_000;

  @Test
  void aReplaySendsNothing() {
    InMemoryNetwork network = new InMemoryNetwork();

    assertThat(listDetections(network, _ -> false)).containsOnly(false);
    assertThat(network.getSentBytes(0)).isBetween(8L * WORD_COUNT, 8L * WORD_COUNT + 200);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aWrongMessageInEitherRunIsDetectedByAllParties(int faultyRun) {
    assertThat(listDetections(new InMemoryNetwork(), run -> run == faultyRun)).containsOnly(true);
  }

  @ParameterizedTest
  @CsvSource({"0, 0", "0, 1", "2, 0", "2, 1"})
  void noPartyReachesAnOpeningAfterAFaultInEitherRun(int faultyStep, int faultyRun) {
    List<Integer> openingCounts =
        new InMemoryNetwork()
            .runParties(party -> {
              AtomicInteger runCount = new AtomicInteger();
              AtomicInteger openingCount = new AtomicInteger();
              Function<Party, long[]> protocol =
                  nested -> {
                    int run = runCount.getAndIncrement();
                    for (int step = 0; step < 4; step++) {
                      boolean isFaulty =
                          party.getIndex() == 1 && run == faultyRun && step == faultyStep;
                      nested.verifyOpening(isFaulty ? 1 : 0);
                      openingCount.addAndGet(run == 0 ? 1 : 0);
                    }
                    return new long[1];
                  };
              assertThatThrownBy(() -> LocalReplay.computeSums(party, protocol))
                  .isInstanceOf(CorruptShareException.class);
              return openingCount.get();
            });

    assertThat(openingCounts).containsOnly(faultyStep);
  }

  @ExpectedToFail(
      value = "Only a self-test detects it, and none runs this code",
      withExceptions = AssertionError.class)
  @Test
  void aFaultThatRepeatsInTheReplayIsDetected() {
    assertThat(listDetections(new InMemoryNetwork(), _ -> true)).containsOnly(true);
  }

  @Test
  void aChecksumSurvivesAdditionsAndLinearMapsButNoFault() {
    long[] sums = SumChecksum.appendChecksum(new long[] {1, -2, Long.MAX_VALUE});
    SumChecksum.addInto(sums, SumChecksum.appendChecksum(new long[] {10, 20, 1}));
    UnaryOperator<long[]> linearMap = x -> new long[] {x[0] - 3 * x[1], x[2]};

    assertThat(SumChecksum.removeChecksum(SumChecksum.mapLinearly(sums, linearMap)))
        .containsExactly(-43, Long.MIN_VALUE);
    assertThatThrownBy(() -> SumChecksum.mapLinearly(sums, x -> new long[] {x[0] + 1}))
        .isInstanceOf(CorruptShareException.class);
    for (int index = 0; index < sums.length; index++) {
      long[] corrupt = sums.clone();
      corrupt[index] ^= Long.MIN_VALUE;
      assertThatThrownBy(() -> SumChecksum.removeChecksum(corrupt))
          .isInstanceOf(CorruptShareException.class);
    }
  }

  /** Party 1 changes a word of its message in the runs that {@code isFaultyRun} accepts. */
  private static List<Boolean> listDetections(InMemoryNetwork network, IntPredicate isFaultyRun) {
    return network.runParties(party -> {
      AtomicInteger runCount = new AtomicInteger();
      LocalReplay.computeSums(
          party,
          nested -> {
            long[] words = new long[WORD_COUNT];
            nested.getPrg(Peer.PREVIOUS).fill(words, 0, WORD_COUNT);
            words[WORD_COUNT - 1] ^=
                party.getIndex() == 1 && isFaultyRun.test(runCount.getAndIncrement()) ? 1 : 0;
            nested.send(Peer.NEXT, words, WORD_COUNT);
            nested.flush();
            nested.receive(Peer.PREVIOUS, words, WORD_COUNT);
            return new long[] {Arrays.stream(words).sum()};
          });
      try {
        party.verify();
        return false;
      } catch (CorruptShareException _) {
        return true;
      }
    });
  }
}
