package org.ruvale.query.disclosure;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.ruvale.query.expression.Expression;
import org.ruvale.query.expression.TruthTables;

/**
 * Gives one {@link CountedSet#members} to sets of different measures that are equal or
 * complementary in the cohort, such as the men and the women of a cohort that has no other sex.
 * They then show one count; as two sets with a difference of 0, the later one would be withheld.
 */
final class EquivalentSets {
  private static final Set<Integer> EQUAL_ROWS = Set.of(0b00, 0b11);
  private static final Set<Integer> COMPLEMENTARY_ROWS = Set.of(0b01, 0b10);

  /** Bounds the time of a compilation. */
  private static final int MAX_COMPARISON_COUNT = 2_048;

  private final TruthTables truthTables;
  private final Set<Expression> earlierSets = new LinkedHashSet<>();
  private int comparisonCount;

  EquivalentSets(TruthTables truthTables) {
    this.truthTables = truthTables;
  }

  /** Takes the sets of each measure in turn. */
  List<CountedSet> unifySets(List<CountedSet> sets, BitSet groupRows) {
    var candidates = new LinkedHashSet<>(earlierSets);
    sets.forEach(set -> candidates.remove(set.members()));
    var unified = new ArrayList<CountedSet>();
    for (CountedSet set : sets) {
      unified.add(earlierSets.contains(set.members()) ? set : unifySet(set, candidates, groupRows));
      candidates.remove(unified.getLast().members());
    }
    unified.forEach(set -> earlierSets.add(set.members()));
    return List.copyOf(unified);
  }

  private CountedSet unifySet(CountedSet set, Set<Expression> candidates, BitSet groupRows) {
    for (Expression earlier : candidates) {
      if (++comparisonCount > MAX_COMPARISON_COUNT) {
        break;
      }
      Optional<Set<Integer>> rows = truthTables.listRows(List.of(earlier, set.members()));
      if (rows.filter(EQUAL_ROWS::containsAll).isPresent()) {
        return new CountedSet(earlier, set.rows(), set.pointer());
      }
      if (rows.filter(COMPLEMENTARY_ROWS::containsAll).isPresent()) {
        return new CountedSet(earlier, set.getComplementRows(groupRows), set.pointer());
      }
    }
    return set;
  }
}
