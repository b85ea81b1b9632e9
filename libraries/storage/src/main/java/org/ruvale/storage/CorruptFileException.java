package org.ruvale.storage;

import java.io.IOException;

/** A file is truncated or fails its checksum. */
public final class CorruptFileException extends IOException {
  public CorruptFileException(String name, String cause) {
    super("File " + name + " is corrupt: " + cause);
  }
}
