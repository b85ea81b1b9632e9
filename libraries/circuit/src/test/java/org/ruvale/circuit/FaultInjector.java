package org.ruvale.circuit;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;

/**
 * Changes an array when a method returns, as a hardware or compiler fault would. {@link
 * InstrumentingClassLoader} inserts the calls. A site is one array parameter of one method.
 */
public final class FaultInjector {
  enum Effect {
    NONE,
    /** One bit in one call. */
    ONE_BIT,
    /** A random word in one call, and in 1% of the others. */
    RANDOM_WORDS,
    /** The first word of every call, by an error that depends on its value. */
    VALUE_DEPENDENT,
    /** The same bit of the first word of every call. */
    SAME_BIT
  }

  /** A replay's own thread inherits the fault. */
  private static final ThreadLocal<FaultInjector> CURRENT = new InheritableThreadLocal<>();

  private static final ThreadLocal<Integer> REPLAY_DEPTH = ThreadLocal.withInitial(() -> 0);

  /** Omits the calls of replays, whose faults would only make the checks look better. */
  final Map<String, Integer> callCountsBySite = new TreeMap<>();

  private final Effect effect;
  private final String faultySite;
  private final int faultyCall;
  private final SplittableRandom random;
  private final long bit;
  private final Deque<Runnable> undoActions = new ArrayDeque<>();

  FaultInjector(Effect effect, String faultySite, int faultyCall, long seed) {
    this.effect = effect;
    this.faultySite = faultySite;
    this.faultyCall = faultyCall;
    random = new SplittableRandom(seed);
    bit = 1L << random.nextInt(Long.SIZE);
  }

  /** Applies this fault to the current thread. */
  public void install() {
    CURRENT.set(this);
  }

  public static void addReplayDepth(int increment) {
    REPLAY_DEPTH.set(REPLAY_DEPTH.get() + increment);
  }

  public static void injectFault(Object array, String site) {
    FaultInjector injector = CURRENT.get();
    if (injector != null
        && array != null
        && (injector.effect == Effect.NONE || site.equals(injector.faultySite))) {
      injector.changeArray(viewArray(array), site);
    }
  }

  /** Restores the arrays, since some of them outlive a trial. */
  void undoFaults() {
    undoActions.forEach(Runnable::run);
  }

  private void changeArray(MemorySegment array, String site) {
    long wordCount = array.byteSize() / Long.BYTES;
    if (wordCount == 0) {
      return;
    }
    boolean isDue =
        REPLAY_DEPTH.get() == 0 && callCountsBySite.merge(site, 1, Integer::sum) == faultyCall + 1;
    long firstWord = array.get(ValueLayout.JAVA_LONG_UNALIGNED, 0);
    long error =
        switch (effect) {
          case NONE -> 0;
          case ONE_BIT -> isDue ? bit : 0;
          case RANDOM_WORDS -> isDue || random.nextInt(100) == 0 ? random.nextLong() : 0;
          case VALUE_DEPENDENT -> Long.rotateLeft(firstWord * 0x9e37_79b9_7f4a_7c15L, 29);
          case SAME_BIT -> bit;
        };
    if (error != 0) {
      boolean hasRandomIndex = effect == Effect.ONE_BIT || effect == Effect.RANDOM_WORDS;
      long index = hasRandomIndex ? random.nextLong(wordCount) : 0;
      Runnable addError =
          () ->
              array.setAtIndex(
                  ValueLayout.JAVA_LONG_UNALIGNED,
                  index,
                  array.getAtIndex(ValueLayout.JAVA_LONG_UNALIGNED, index) ^ error);
      addError.run();
      undoActions.push(addError);
    }
  }

  private static MemorySegment viewArray(Object array) {
    return switch (array) {
      case long[] words -> MemorySegment.ofArray(words);
      case int[] words -> MemorySegment.ofArray(words);
      case short[] words -> MemorySegment.ofArray(words);
      default -> MemorySegment.ofArray((byte[]) array);
    };
  }
}
