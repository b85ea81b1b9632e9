package org.ruvale.query.compiler;

import java.util.function.Supplier;
import org.ruvale.query.InvalidQueryException;
import org.ruvale.query.syntax.DocumentNode;

/** Gives type errors and range overflows the position of the query text that caused them. */
final class Errors {
  private Errors() {}

  static <T> T locate(DocumentNode source, Supplier<T> action) {
    try {
      return action.get();
    } catch (IllegalArgumentException | ArithmeticException e) {
      throw source.createError(describeError(e));
    }
  }

  /**
   * @throws InvalidQueryException at the character with index {@code offset} of {@code source}
   */
  static <T> T locate(DocumentNode source, int offset, Supplier<T> action) {
    try {
      return action.get();
    } catch (IllegalArgumentException | ArithmeticException e) {
      throw source.createError(offset, describeError(e));
    }
  }

  private static String describeError(RuntimeException error) {
    return error instanceof ArithmeticException
        ? "the value can be too large ("
            + error.getMessage()
            + "); bound its operands, as in LEAST(record_count, 1000), or use fewer decimals"
        : String.valueOf(error.getMessage());
  }
}
