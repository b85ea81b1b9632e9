package org.ruvale.layout;

/** Receives live persons. */
@FunctionalInterface
public interface PersonVisitor {
  /** Receives a person's stable id and ascending {@linkplain RowIds row ids}. */
  void visitPerson(long personId, long[] rowIds);
}
