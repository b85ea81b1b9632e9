package org.ruvale.site.input;

import java.util.List;

/** The rejection of a whole batch. It can quote the file, so it goes to the uploader only. */
public final class InvalidBatchException extends RuntimeException {
  private final transient List<InputError> errors;
  private final long errorCount;

  /**
   * Creates a rejection for {@code errorCount} errors.
   *
   * @param errors the first errors in line order, at least one
   */
  public InvalidBatchException(List<InputError> errors, long errorCount) {
    super(
        "The batch was rejected with %d error%s, and nothing was stored. First: %s"
            .formatted(errorCount, errorCount == 1 ? "" : "s", errors.getFirst()));
    this.errors = List.copyOf(errors);
    this.errorCount = errorCount;
  }

  public InvalidBatchException(long line, String cause) {
    this(List.of(new InputError(line, null, cause)), 1);
  }

  public List<InputError> getErrors() {
    return errors;
  }

  public long getErrorCount() {
    return errorCount;
  }
}
