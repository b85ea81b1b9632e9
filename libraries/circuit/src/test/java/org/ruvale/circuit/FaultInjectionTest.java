package org.ruvale.circuit;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.EnumMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeoutException;
import java.util.function.BiFunction;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.ruvale.circuit.FaultInjector.Effect;

/**
 * A fault in a random method of {@code org.ruvale.mpc}, at one party, gives the correct output or
 * none. {@code -Druvale.faultCount} sets the trials of each effect, and {@code -Druvale.faultSites}
 * is a regular expression that limits the methods, as {@code Class.method#0}.
 */
class FaultInjectionTest {
  private static final int TRIAL_COUNT =
      Integer.getInteger("ruvale.faultCount", FaultScenario.COUNT);
  private static final String SITE_PATTERN = System.getProperty("ruvale.faultSites", ".*");
  private static final int TIMEOUT_SECONDS = 20;
  private static final ClassLoader LOADER = new InstrumentingClassLoader();
  private static final Map<Integer, Reference> REFERENCES = new HashMap<>();

  private enum Outcome {
    CORRECT,
    DETECTED,
    STALLED,
    WRONG
  }

  /** A scenario's run without a fault, and the calls of the party that will be faulty. */
  private record Reference(
      BiFunction<Integer, FaultInjector, long[]> scenario,
      int faultyParty,
      long[] output,
      List<Map.Entry<String, Integer>> callCounts) {}

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "NONE")
  void noFaultGivesAWrongOutput(Effect effect) throws Exception {
    var random =
        new SplittableRandom(effect.name().hashCode() + Long.getLong("ruvale.faultSeed", 0));
    Multiset<Outcome> outcomes = EnumMultiset.create(Outcome.class);
    List<String> misses = new ArrayList<>();
    for (int trial = 0; trial < TRIAL_COUNT; trial++) {
      Reference reference = getReference(trial % FaultScenario.COUNT);
      if (reference.callCounts().isEmpty()) {
        continue;
      }
      var site = reference.callCounts().get(random.nextInt(reference.callCounts().size()));
      int call = random.nextInt(site.getValue());
      Outcome outcome =
          runTrial(reference, new FaultInjector(effect, site.getKey(), call, random.nextLong()));
      outcomes.add(outcome);
      if (outcome == Outcome.WRONG) {
        misses.add("trial %d, %s, call %d".formatted(trial, site.getKey(), call));
      }
    }

    System.out.println(effect + ": " + outcomes);
    assertThat(misses).isEmpty();
    assertThat(outcomes.count(Outcome.DETECTED)).isGreaterThan(TRIAL_COUNT / 5);
  }

  private static Outcome runTrial(Reference reference, FaultInjector injector)
      throws InterruptedException {
    try (ExecutorService executor = Executors.newSingleThreadExecutor()) {
      try {
        long[] output =
            executor
                .submit(() -> reference.scenario().apply(reference.faultyParty(), injector))
                .get(TIMEOUT_SECONDS, SECONDS);
        return Arrays.equals(output, reference.output()) ? Outcome.CORRECT : Outcome.WRONG;
      } catch (ExecutionException _) {
        return Outcome.DETECTED;
      } catch (TimeoutException _) {
        executor.shutdownNow();
        return Outcome.STALLED;
      }
    } finally {
      injector.undoFaults();
    }
  }

  /** The first run compiles the circuits, so the second one counts the calls of a trial. */
  @SuppressWarnings("unchecked")
  private static Reference getReference(int index) throws ReflectiveOperationException {
    if (!REFERENCES.containsKey(index)) {
      var scenario =
          (BiFunction<Integer, FaultInjector, long[]>)
              LOADER
                  .loadClass(FaultScenario.class.getName())
                  .getConstructor(int.class)
                  .newInstance(index);
      int faultyParty = (index + index / FaultScenario.ROUTE_COUNT) % 3;
      long[] output = scenario.apply(-1, null);
      var counter = new FaultInjector(Effect.NONE, "", 0, 0);
      assertThat(scenario.apply(faultyParty, counter)).isEqualTo(output);
      counter.callCountsBySite.keySet().removeIf(site -> !site.matches(SITE_PATTERN));
      REFERENCES.put(
          index,
          new Reference(
              scenario, faultyParty, output, List.copyOf(counter.callCountsBySite.entrySet())));
    }
    return REFERENCES.get(index);
  }
}
