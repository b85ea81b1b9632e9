package org.ruvale.query.schema;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The order of ICD-10-CM's tabular list, to which published ranges refer. It is alphabetical,
 * except for the lettered codes that were inserted between numbered ones: C4A is in C43-C44, and
 * C7A is not in C76-C80. The insertions are those of the list of April 2026.
 */
final class TabularOrder {
  /** Sorts after every character of a code. */
  private static final char MAX_CHARACTER = '~';

  /** {@code C7AB6} means that C7A and C7B directly precede C76. */
  private static final String CODES_BEFORE_DIGIT =
      """
      C4A4 C7AB6 D3A7 J4A5 M1A0 Z3A7 C84AZ9 C91AZ9 C92AZ9 C93Z9 C96AZ9 D46ABC4 D46Z9 D47Z9 F68A8
      G40ABC4 G43ABCD8 H93A2 I82ABC8 L98A5 M350ABC9 M79A8 N80ABCD8 N803ABC9 O09A2 O35ABCDEFGH2
      P041A8 S068A9 T50ABZ9 T79A8 T80A5 W44ABCDEFGH8 Y93ABCDEFGHIJKL8 Y936A9 Z91A4\
      """;

  /** The intracranial injuries, whose unknown loss of consciousness (A) precedes the digit 9. */
  private static final String INJURY_SUBCATEGORIES =
      "0X 1X 2X 30 31 32 33 34 35 36 37 38 4X 5X 6X 81 82 8A 89 9X";

  private static final List<Insertion> INSERTIONS = listInsertions();

  /** The tabular list has the child {@code code} directly before its sibling {@code successor}. */
  private record Insertion(String code, String successor) {
    String getParent() {
      return code.substring(0, code.length() - 1);
    }
  }

  private TabularOrder() {}

  /**
   * Returns the alphabetical ranges with the codes that the tabular list has in {@code range}.
   *
   * @throws IllegalArgumentException if an end is an inserted code, and its position matters
   */
  static List<CodeRange> convertRange(CodeRange range) {
    // Any other insertion is inside or outside the range, with all its siblings.
    List<Insertion> insertions =
        INSERTIONS.stream().filter(insertion -> hasEndBelow(range, insertion.getParent())).toList();
    Set<String> parentsOfEnds =
        insertions.stream()
            .filter(insertion -> hasEndBelow(range, insertion.code))
            .map(Insertion::getParent)
            .collect(Collectors.toSet());
    List<CodeRange> alphabeticalAtEnds =
        selectRanges(
            range,
            insertions.stream().filter(x -> !parentsOfEnds.contains(x.getParent())).toList());
    // The block J40-J4A is named after its alphabetically last category, and includes J45.
    boolean isPublishedBlock = range.last().equals("J4A") && range.first().compareTo("J40") <= 0;
    checkArgument(
        isPublishedBlock || alphabeticalAtEnds.equals(selectRanges(range, insertions)),
        "the range %s has other codes in ICD-10-CM's tabular order than in alphabetical order; write"
            + " its lettered end as a pattern of its own",
        range);
    return alphabeticalAtEnds;
  }

  private static boolean hasEndBelow(CodeRange range, String prefix) {
    return range.first().startsWith(prefix) || range.last().startsWith(prefix);
  }

  /** Both orders agree between two adjacent boundaries, so the first code there stands for all. */
  private static List<CodeRange> selectRanges(CodeRange range, List<Insertion> insertions) {
    var boundaries = new TreeSet<>(List.of(range.first(), getNextPrefix(range.last())));
    for (Insertion insertion : insertions) {
      boundaries.addAll(
          List.of(insertion.code, getNextPrefix(insertion.code), insertion.successor));
    }
    String minKey = getSortKey(range.first(), insertions);
    String endKey = getSortKey(range.last(), insertions) + MAX_CHARACTER + MAX_CHARACTER;
    List<CodeRange> ranges = new ArrayList<>();
    String start = null;
    for (String boundary : boundaries) {
      String key = getSortKey(boundary, insertions);
      boolean isInRange = key.compareTo(minKey) >= 0 && key.compareTo(endKey) < 0;
      if (isInRange && start == null) {
        start = boundary;
      } else if (!isInRange && start != null) {
        ranges.add(new CodeRange(start, getPreviousPrefix(boundary)));
        start = null;
      }
    }
    return ranges;
  }

  /**
   * Returns a key whose alphabetical order is the tabular one. Each character becomes two, so that
   * an inserted letter can sort between the digit's predecessor and the digit.
   */
  private static String getSortKey(String code, List<Insertion> insertions) {
    char[] key = new char[2 * code.length()];
    for (int index = 0; index < code.length(); index++) {
      key[2 * index] = code.charAt(index);
      key[2 * index + 1] = MAX_CHARACTER;
    }
    for (Insertion insertion : insertions) {
      if (code.startsWith(insertion.code)) {
        int index = insertion.code.length() - 1;
        key[2 * index] = insertion.successor.charAt(index);
        key[2 * index + 1] = code.charAt(index);
      }
    }
    return new String(key);
  }

  /** Returns the least text after all codes that start with {@code prefix}. */
  private static String getNextPrefix(String prefix) {
    String stem = CharMatcher.is('Z').trimTrailingFrom(prefix);
    return stem.isEmpty() ? String.valueOf((char) ('Z' + 1)) : shiftLastCharacter(stem, 1);
  }

  /** Returns the prefix of the last codes before {@code boundary}. */
  private static String getPreviousPrefix(String boundary) {
    return shiftLastCharacter(CharMatcher.is('0').trimTrailingFrom(boundary), -1);
  }

  private static String shiftLastCharacter(String text, int offset) {
    String alphabet = "0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZ[";
    int index = text.length() - 1;
    return text.substring(0, index)
        + alphabet.charAt(alphabet.indexOf(text.charAt(index)) + offset);
  }

  private static List<Insertion> listInsertions() {
    Splitter words = Splitter.on(CharMatcher.whitespace());
    return Stream.concat(
            words.splitToStream(CODES_BEFORE_DIGIT).flatMap(TabularOrder::parseInsertions),
            words
                .splitToStream(INJURY_SUBCATEGORIES)
                .map(stem -> new Insertion("S06" + stem + "A", "S06" + stem + "9")))
        .toList();
  }

  private static Stream<Insertion> parseInsertions(String entry) {
    int digitIndex = entry.length() - 1;
    String parent = CharMatcher.inRange('A', 'Z').trimTrailingFrom(entry.substring(0, digitIndex));
    return IntStream.range(parent.length(), digitIndex)
        .mapToObj(index ->
            new Insertion(parent + entry.charAt(index), parent + entry.charAt(digitIndex)));
  }
}
