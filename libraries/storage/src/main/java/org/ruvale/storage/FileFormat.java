package org.ruvale.storage;

import static com.google.common.base.Preconditions.checkArgument;

/**
 * The kind and version of a file's payload, stored in its trailer.
 *
 * @param name 1 to 16 lower-case letters and hyphens
 * @param version the version that this program writes; it reads this and earlier versions
 */
public record FileFormat(String name, int version) {
  public FileFormat {
    checkArgument(name.matches("[a-z-]{1,16}"), "Invalid format name: %s", name);
  }
}
