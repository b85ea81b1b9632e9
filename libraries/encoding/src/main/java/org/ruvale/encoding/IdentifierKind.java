package org.ruvale.encoding;

/** What agreement on one of a network's extra identifiers means. */
public enum IdentifierKind {
  /** One person has it, as a health number. Disagreement counts against a match. */
  PERSONAL,
  /** A household may share it and it may change, as a telephone number. */
  HOUSEHOLD
}
