package org.ruvale.storage;

import java.io.IOException;

/** A write was refused for lack of disk space. The store is unchanged. */
public final class DiskFullException extends IOException {
  public DiskFullException(String message) {
    super(message);
  }
}
