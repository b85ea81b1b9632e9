package org.ruvale.layout;

/** Receives live persons. */
@FunctionalInterface
public interface PersonVisitor {
  /** Receives a person's stable id and its {@linkplain RowIds row ids} by slot. */
  void visitPerson(long personId, long[] rowIds);
}
