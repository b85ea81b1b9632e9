package org.ruvale.storage;

import com.google.common.hash.HashCode;

/**
 * An immutable file.
 *
 * @param name its name in the store
 * @param format the format in which it was written
 * @param size the size of its payload in bytes
 * @param digest the SHA-256 digest of its payload and format
 */
public record StoredFile(String name, FileFormat format, long size, HashCode digest) {}
