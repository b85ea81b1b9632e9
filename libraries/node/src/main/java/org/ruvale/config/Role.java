package org.ruvale.config;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Arrays;
import java.util.Locale;

/** What a certificate's holder is to the network. */
public enum Role {
  SITE,
  SHUFFLER,
  LINKER,
  AGGREGATOR,
  CONTROL,
  GATEWAY,
  /** A person who manages projects and budgets; not a node. */
  ADMIN;

  /** Returns the name used in files, certificates and output. */
  @JsonValue
  public String getLabel() {
    return name().toLowerCase(Locale.ROOT);
  }

  public static Role parseLabel(String label) {
    return Arrays.stream(values())
        .filter(role -> role.getLabel().equals(label))
        .findFirst()
        .orElseThrow(() -> new IllegalArgumentException("unknown role '" + label + "'"));
  }
}
