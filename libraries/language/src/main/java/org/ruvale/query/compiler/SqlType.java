package org.ruvale.query.compiler;

import com.google.common.base.Ascii;

/** The type of an expression. {@code NULL} is the type of the literal alone. */
enum SqlType {
  BOOLEAN,
  NUMBER,
  DATE,
  TEXT,
  NULL;

  @Override
  public String toString() {
    return this == BOOLEAN ? "Boolean" : Ascii.toLowerCase(name());
  }
}
