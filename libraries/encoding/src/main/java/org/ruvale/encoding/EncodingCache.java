package org.ruvale.encoding;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * The encodings of a site's frequent patients, for the encoders of one set of arguments. Most
 * visits repeat one of a patient's few identities, and lie anywhere in a batch. An entry is never
 * replaced, since the first ones are mostly the frequent ones, and each costs the garbage collector
 * a copy. Thread-safe.
 */
final class EncodingCache {
  /** 100 MB when it is full, which takes a site with about 5M rows at 75 visits a patient. */
  static final int DEFAULT_SLOT_COUNT = 1 << 18;

  private final AtomicReferenceArray<@Nullable Entry> slots;

  /**
   * Whether a patient with a hash has an entry, which spares most others the fingerprint. A stale
   * value only causes a miss.
   */
  private final boolean[] hasPatient;

  /**
   * An encoding.
   *
   * @param fingerprint of the identifiers as they were typed, apart from the two ids
   */
  record Entry(long patientBlock, long fingerprint, byte[] encoding, int flags) {}

  /** Takes a power of two from 2 on. */
  EncodingCache(int slotCount) {
    slots = new AtomicReferenceArray<>(slotCount);
    hasPatient = new boolean[slotCount];
  }

  /** The {@code patientBlock} stands for all that an encoding has of the patient and record ids. */
  @Nullable Entry findEntry(long patientBlock, Identity identity) {
    if (!hasPatient[getSlot(patientBlock)]) {
      return null;
    }
    long fingerprint = hashIdentifiers(identity);
    for (int way = 0; way < 2; way++) {
      Entry entry = slots.get(getSlot(patientBlock + fingerprint) ^ way);
      if (entry != null && entry.patientBlock == patientBlock && entry.fingerprint == fingerprint) {
        return entry;
      }
    }
    return null;
  }

  /**
   * Adds the encoding from {@code start} to before {@code end}, if one of its two slots is free.
   */
  void addEntry(long patientBlock, Identity identity, byte[] bytes, int start, int end, int flags) {
    long fingerprint = hashIdentifiers(identity);
    int slot = getSlot(patientBlock + fingerprint);
    slot ^= slots.get(slot) == null ? 0 : 1;
    if (slots.get(slot) == null) {
      slots.set(
          slot, new Entry(patientBlock, fingerprint, Arrays.copyOfRange(bytes, start, end), flags));
      hasPatient[getSlot(patientBlock)] = true;
    }
  }

  private int getSlot(long hash) {
    return (int) HashCommon.mix(hash) & (slots.length() - 1);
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
