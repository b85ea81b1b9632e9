package org.ruvale.query;

import java.math.BigDecimal;
import java.util.List;
import org.ruvale.query.schema.DataDictionary;

/** The compiler of a network with the default dictionary and limits. */
final class TestCompiler {
  static final QueryCompiler COMPILER =
      new QueryCompiler(
          new QuerySettings(
              DataDictionary.DEFAULT,
              List.of("north", "east", "south"),
              BigDecimal.TEN,
              new BigDecimal("1e-9"),
              10));

  private TestCompiler() {}
}
