package org.ruvale.mpc.sum;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.ruvale.mpc.circuit.PlanePool;
import org.ruvale.mpc.party.Party;
import org.ruvale.mpc.party.SharedPlane;
import org.ruvale.mpc.sum.CarryLevels.Remainder;

/**
 * Counts the set lanes of parities of planes, which is a histogram in the Walsh-Hadamard basis.
 *
 * <p>A chain of full adders turns n bits of one weight into n / 2 carries of the next, in one
 * round, so one count costs a bit for each lane. Many counts cost less: a parity is linear in its
 * mask, so a carry of weight 2^l is a polynomial of degree 2^l in the mask. Only the carries of
 * masks of at most 2^l planes are sent, and the others are their linear combinations.
 *
 * @param dealer the party that sends in the last step; rotate it to balance the traffic
 */
public record ParityCounter(Party party, int dealer, PlanePool pool) {
  /** A set, and the first words of its planes, in the order of their bits in the masks. */
  public record Input(ParitySet set, List<SharedPlane> planes, int wordCount) {}

  /** Bounds the memory of a pass, which holds about a quarter as many words. */
  private static final int MAX_PARITY_WORDS_PER_PASS = 1 << 23;

  /** Converting a word to the ring costs 512 bytes, so a round is worth about this many words. */
  private static final int WORDS_PER_ROUND = 256;

  /** From this many counts on, adding the bits inside a word is worth its six rounds. */
  private static final int MIN_COUNTS_TO_FOLD_BITS = 64;

  /** Returns about how many bits a party sends for each lane. */
  public static double estimateSentBits(ParitySet set) {
    double bits = 0;
    for (int level = 1; level < Integer.SIZE - 1; level++) {
      bits += set.countMembers(CarryLevels.getDegree(level)) / (double) (1 << level);
    }
    return bits;
  }

  /** Returns, for each input, additive shares of its members' counts. */
  public long[][] countLanes(List<Input> inputs) {
    int wordCount = inputs.stream().mapToInt(Input::wordCount).max().orElse(0);
    long[][] counts = new long[inputs.size()][];
    Arrays.setAll(counts, input -> new long[inputs.get(input).set().getSize()]);
    long parityCount = Arrays.stream(counts).mapToLong(set -> set.length).sum();
    if (parityCount > 0) {
      long passCount = Math.ceilDiv(parityCount * wordCount, MAX_PARITY_WORDS_PER_PASS);
      int passWordCount = (int) Math.ceilDiv(wordCount, Math.max(1, passCount));
      for (int from = 0; from < wordCount; from += passWordCount) {
        runPass(inputs, from, Math.min(passWordCount, wordCount - from), parityCount, counts);
      }
    }
    return counts;
  }

  private void runPass(
      List<Input> inputs, int firstWord, int wordCount, long parityCount, long[][] counts) {
    boolean foldsBits = parityCount >= MIN_COUNTS_TO_FOLD_BITS;
    List<CarryLevels> states =
        inputs.stream()
            .map(input -> new CarryLevels(this, input, firstWord, wordCount, foldsBits))
            .toList();
    for (int round = countRounds(wordCount, parityCount, foldsBits); round > 0; round--) {
      states.forEach(CarryLevels::addLevel);
      party.flush();
    }
    List<List<Remainder>> remainders = new ArrayList<>();
    states.forEach(state -> remainders.add(state.takeRemainders()));
    addRemainders(remainders, foldsBits, counts);
  }

  /** With {@code foldsBits}, it goes on to the counts' top digit, where at most one bit is set. */
  private static int countRounds(int wordCount, long parityCount, boolean foldsBits) {
    if (foldsBits) {
      return Long.SIZE - 1 - Long.numberOfLeadingZeros((long) wordCount * Long.SIZE);
    }
    int roundCount = 0;
    for (int words = wordCount; words * parityCount > WORDS_PER_ROUND; roundCount++) {
      words = CarryLevels.countCarryWords(words, false);
    }
    return roundCount;
  }

  /** With {@code foldsBits}, the carries of a word have been taken, and its parity remains. */
  private void addRemainders(List<List<Remainder>> remainders, boolean foldsBits, long[][] counts) {
    int lanesPerWord = foldsBits ? 1 : Long.SIZE;
    int laneCount =
        lanesPerWord
            * remainders.stream().flatMap(List::stream).mapToInt(r -> r.words().own().length).sum();
    SharedPlane plane = SharedPlane.allocate(Math.ceilDiv(laneCount, Long.SIZE));
    int lane = 0;
    for (List<Remainder> ofSet : remainders) {
      for (Remainder remainder : ofSet) {
        appendLanes(remainder.words().own(), foldsBits, plane.own(), lane);
        lane = appendLanes(remainder.words().previous(), foldsBits, plane.previous(), lane);
      }
    }
    long[] bits = RingConversion.convertToRing(party, dealer, List.of(plane), laneCount);
    lane = 0;
    for (int set = 0; set < counts.length; set++) {
      for (Remainder remainder : remainders.get(set)) {
        for (int member = 0; member < counts[set].length; member++) {
          long sum = 0;
          for (int end = lane + lanesPerWord * remainder.width(); lane < end; lane++) {
            sum += bits[lane];
          }
          counts[set][member] += sum << remainder.level();
        }
      }
    }
  }

  private static int appendLanes(long[] words, boolean foldsBits, long[] plane, int firstLane) {
    int lane = firstLane;
    for (long word : words) {
      plane[lane / Long.SIZE] |= foldsBits ? (Long.bitCount(word) & 1L) << lane : word;
      lane += foldsBits ? 1 : Long.SIZE;
    }
    return lane;
  }
}
