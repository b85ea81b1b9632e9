package org.ruvale.verification.bench;

import java.util.Locale;

/** A class of queries that the report times by itself. */
sealed interface QueryKind permits QueryClass, CohortQueryClass {
  String name();

  default String getLabel() {
    return name().toLowerCase(Locale.ROOT);
  }
}
