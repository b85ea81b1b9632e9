package org.ruvale.query;

/** A query that cannot run. It depends on the query text and the configuration only. */
public final class InvalidQueryException extends RuntimeException {
  private final String position;

  /**
   * @param position a field path such as {@code variables.died.where, character 15}, or a line and
   *     column of the document
   * @param reason what is wrong and how to correct it
   */
  public InvalidQueryException(String position, String reason) {
    super(position + ": " + reason);
    this.position = position;
  }

  public String getPosition() {
    return position;
  }
}
