package org.ruvale.query.disclosure;

import java.util.BitSet;
import org.ruvale.query.expression.Expression;

/**
 * A subset of a group's units whose size a cell can show. It also stands for its complement, as the
 * result may show the size of the group.
 *
 * @param members the condition of membership; never a constant or a negation
 * @param rows the measure's statistics that add up to the size, times the unit weight
 * @param pointer the JSON pointer of the cell's field that is not null if the size is shown
 */
public record CountedSet(Expression members, BitSet rows, String pointer) {
  /** The {@code pointer} of the sets that depend on the number of units without a null. */
  public static final String MISSING_POINTER = "/missing";

  /** The {@code pointer} of the non-events. No field has it: they follow from two other counts. */
  public static final String NON_EVENTS_POINTER = "/non_events";

  /** Ends the {@code pointer} of the events of all intervals up to one; no field has their sum. */
  public static final String CUMULATIVE_EVENTS_SUFFIX = "/cumulative_events";

  /** Returns those of {@code groupRows} that add up to the size of the complement. */
  public BitSet getComplementRows(BitSet groupRows) {
    var complement = (BitSet) groupRows.clone();
    complement.andNot(rows);
    return complement;
  }
}
