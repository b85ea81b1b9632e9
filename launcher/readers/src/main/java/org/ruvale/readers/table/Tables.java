package org.ruvale.readers.table;

import java.io.Closeable;
import java.io.IOException;
import java.util.Optional;

/** A directory or a database schema. */
public interface Tables extends Closeable {
  /** Returns the location, without credentials. */
  String getName();

  Optional<Table> findTable(String name) throws IOException;

  default Table getTable(String name) throws IOException {
    return findTable(name)
        .orElseThrow(() -> new IllegalArgumentException(getName() + " has no table " + name));
  }
}
