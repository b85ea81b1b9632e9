package org.ruvale.config;

import java.util.List;
import java.util.OptionalInt;

/**
 * The three aggregator operators of one attempt of a query. See docs/design/committees.md.
 *
 * @param operators in party order
 * @param shareIndexes the {@linkplain AggregatorOperators#getShareIndex share index} of each
 */
public record Committee(List<String> operators, List<Integer> shareIndexes) {
  public static final int SIZE = 3;

  /** Returns the party index of {@code operator}, or -1 if it is no member. */
  public int getPartyIndex(String operator) {
    return operators.indexOf(operator);
  }

  /** Returns the party index of the one member whose share index is another, if there is one. */
  public OptionalInt findSubstitute() {
    for (int partyIndex = 0; partyIndex < SIZE; partyIndex++) {
      if (shareIndexes.get(partyIndex) != partyIndex) {
        return OptionalInt.of(partyIndex);
      }
    }
    return OptionalInt.empty();
  }

  /** Returns the members in party order. No operator's name contains the separator. */
  public String getName() {
    return String.join(" ", operators);
  }
}
