package org.ruvale.encoding;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * The last encoding of a site's frequent patients, for the encoders of one set of arguments. Most
 * visits of a patient repeat one identity, and lie anywhere in a batch. Thread-safe.
 */
final class EncodingCache {
  /** About 25 MB when it is full, for the patients of 10M rows at 150 visits each. */
  static final int DEFAULT_SLOT_COUNT = 1 << 16;

  private final AtomicReferenceArray<@Nullable Entry> slots;

  /**
   * An encoding.
   *
   * @param fingerprint of the identifiers as they were typed, apart from the two ids
   */
  record Entry(long patientBlock, long fingerprint, byte[] encoding, int flags) {}

  EncodingCache(int slotCount) {
    slots = new AtomicReferenceArray<>(slotCount);
  }

  /** The {@code patientBlock} stands for all that an encoding has of the patient and record ids. */
  @Nullable Entry findEntry(long patientBlock, Identity identity) {
    Entry entry = slots.get(getSlot(patientBlock));
    return entry != null
            && entry.patientBlock == patientBlock
            && entry.fingerprint == hashIdentifiers(identity)
        ? entry
        : null;
  }

  void putEntry(long patientBlock, Identity identity, byte[] encoding, int flags) {
    slots.set(
        getSlot(patientBlock), new Entry(patientBlock, hashIdentifiers(identity), encoding, flags));
  }

  private int getSlot(long patientBlock) {
    return (int) (patientBlock >>> Integer.SIZE) & (slots.length() - 1);
  }

  private static long hashIdentifiers(Identity identity) {
    long hash = identity.patientId().isBlank() ? 1 : 2;
    hash = addText(hash, identity.givenName());
    hash = addText(hash, identity.familyName());
    hash = addText(hash, identity.birthDate());
    hash = addText(hash, identity.sex());
    hash = addText(hash, identity.street());
    hash = addText(hash, identity.city());
    hash = addText(hash, identity.postalCode());
    for (String identifier : identity.extraIdentifiers()) {
      hash = addText(hash, identifier);
    }
    return hash;
  }

  private static long addText(long hash, String text) {
    return HashCommon.murmurHash3(hash) + Fingerprints.hashText(text);
  }
}
