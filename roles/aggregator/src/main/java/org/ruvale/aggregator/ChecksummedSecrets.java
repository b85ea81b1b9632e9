package org.ruvale.aggregator;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Named secrets that stay in memory for the life of a process. Each read verifies a checksum, and
 * removes a corrupt secret so that it can be added again. Thread-safe.
 */
final class ChecksummedSecrets {
  private static final Logger LOGGER = LoggerFactory.getLogger(ChecksummedSecrets.class);

  private static final class Entry {
    final byte[] secret;
    final HashCode checksum;

    Entry(byte[] secret) {
      this.secret = secret;
      checksum = computeChecksum(secret);
    }
  }

  private final Map<String, Entry> entriesByName = new ConcurrentHashMap<>();

  /** Takes ownership of the array from {@code source}, unless {@code name} has a valid secret. */
  void addIfAbsent(String name, Supplier<byte[]> source) {
    if (findSecret(name) == null) {
      entriesByName.putIfAbsent(name, new Entry(source.get()));
    }
  }

  /** Returns a verified copy, or null if the secret is absent or corrupt. */
  byte @Nullable [] findSecret(String name) {
    Entry entry = entriesByName.get(name);
    if (entry == null) {
      return null;
    }
    byte[] copy = entry.secret.clone();
    if (computeChecksum(copy).equals(entry.checksum)) {
      return copy;
    }
    if (entriesByName.remove(name, entry)) {
      LOGGER.error("discarding the secret \"{}\", whose checksum in memory is wrong", name);
    }
    return null;
  }

  private static HashCode computeChecksum(byte[] secret) {
    return Hashing.sha256().hashBytes(secret);
  }
}
