package org.ruvale.config;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The linkage parameters that all sites and linkers must agree on.
 *
 * @param expectedPeople the approximate number of distinct persons in the network
 * @param nameTable the name-frequency file, relative to the network description; null selects the
 *     built-in table
 * @param extraIdentifiers the names of exact identifier columns, such as a health number
 * @param householdIdentifiers those of {@code extraIdentifiers} that a household may share and that
 *     may change, such as a telephone number
 */
public record LinkageSettings(
    long expectedPeople,
    @Nullable String nameTable,
    List<String> extraIdentifiers,
    List<String> householdIdentifiers) {
  /** Each adds a slot to every encoding, and a mix of encodings must fit in one message. */
  public static final int MAX_EXTRA_IDENTIFIERS = 8;

  public static final LinkageSettings DEFAULT =
      new LinkageSettings(18_000_000, null, List.of(), List.of());
}
