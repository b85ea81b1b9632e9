package org.ruvale.control;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import java.util.Random;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MedianClockTest {
  private static final long START_MILLIS = 1_800_000_000_000L;

  private long elapsedMillis;
  private long ownErrorMillis;
  private final Supplier<OptionalLong> correct = this::readCorrectClock;
  private final Supplier<OptionalLong> unreachable = OptionalLong::empty;

  @ParameterizedTest
  @ValueSource(longs = {-400, 2, 400})
  void ignoresAJumpOfTheOwnClock(long errorDays) {
    MedianClock clock = createClock();
    clock.updateMedian(List.of(correct, correct));

    ownErrorMillis = Duration.ofDays(errorDays).toMillis();
    elapsedMillis = 500;
    assertThat(clock.millis()).isEqualTo(START_MILLIS + 500);
    clock.updateMedian(List.of(correct, unreachable));
    assertThat(clock.millis()).isEqualTo(START_MILLIS + 500);
  }

  @ParameterizedTest
  @ValueSource(longs = {-400, 2, 400})
  void correctsAnOwnClockThatIsWrongAtTheStart(long errorDays) {
    ownErrorMillis = Duration.ofDays(errorDays).toMillis();
    MedianClock clock = createClock();
    clock.updateMedian(List.of(correct, unreachable, unreachable, unreachable));
    assertThat(clock.findMajorityTimeMillis()).isEmpty();

    clock.updateMedian(List.of(correct, correct, unreachable, unreachable));
    assertThat(clock.findMajorityTimeMillis().orElseThrow()).isLessThanOrEqualTo(START_MILLIS);
    assertThat(clock.millis()).isGreaterThanOrEqualTo(START_MILLIS);

    clock.updateMedian(List.of(correct, correct, correct, unreachable));
    assertThat(clock.findMajorityTimeMillis()).hasValue(START_MILLIS);
    assertThat(clock.millis()).isEqualTo(START_MILLIS);
  }

  /**
   * One reading that is ahead of two others is a wrong clock beside two correct ones, or the
   * reverse. No single time is correct in both cases, so the two times must enclose it.
   */
  @Test
  void enclosesTheCorrectTimeWithEveryMinorityOfWrongClocks() {
    Random random = new Random(1);
    for (int run = 0; run < 500; run++) {
      List<Long> errorsMillis = new ArrayList<>(List.of(0L, 0L, 0L));
      random
          .longs(2, -400, 400)
          .forEach(days -> errorsMillis.add(Duration.ofDays(days).toMillis()));
      Collections.shuffle(errorsMillis, random);
      ownErrorMillis = errorsMillis.removeFirst();
      MedianClock clock = createClock();
      for (int update = 0; update < 5; update++) {
        clock.updateMedian(
            errorsMillis.stream()
                .<Supplier<OptionalLong>>map(errorMillis ->
                    random.nextInt(3) == 0
                        ? unreachable
                        : () -> OptionalLong.of(START_MILLIS + errorMillis))
                .toList());
        clock
            .findMajorityTimeMillis()
            .ifPresent(majorityMillis ->
                assertThat(START_MILLIS).isBetween(majorityMillis, clock.millis()));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {-400, 2, 400})
  void ignoresTwoWrongPeersWhileTwoAreUnreachable(long errorDays) {
    Supplier<OptionalLong> wrong =
        () -> OptionalLong.of(START_MILLIS + Duration.ofDays(errorDays).toMillis());
    MedianClock clock = createClock();
    clock.updateMedian(List.of(correct, correct, correct, correct));

    clock.updateMedian(List.of(wrong, wrong, unreachable, unreachable));
    assertThat(clock.millis()).isEqualTo(START_MILLIS);
    assertThat(clock.findMajorityTimeMillis().orElseThrow()).isLessThanOrEqualTo(START_MILLIS);
  }

  @ParameterizedTest
  @ValueSource(longs = {-400, 2, 400})
  void followsOnlyAMajorityOfThePeers(long errorDays) {
    long otherMillis = START_MILLIS + Duration.ofDays(errorDays).toMillis();
    Supplier<OptionalLong> other = () -> OptionalLong.of(otherMillis);
    MedianClock clock = createClock();

    clock.updateMedian(List.of(other, other, correct, correct));
    assertThat(clock.millis()).isEqualTo(START_MILLIS);
    clock.updateMedian(List.of(other, other, other, correct));
    assertThat(clock.millis()).isEqualTo(otherMillis);
  }

  private OptionalLong readCorrectClock() {
    return OptionalLong.of(START_MILLIS + elapsedMillis);
  }

  private MedianClock createClock() {
    return new MedianClock(
        () -> Instant.ofEpochMilli(START_MILLIS + elapsedMillis + ownErrorMillis),
        new Ticker() {
          @Override
          public long read() {
            return Duration.ofMillis(elapsedMillis).toNanos();
          }
        });
  }
}
