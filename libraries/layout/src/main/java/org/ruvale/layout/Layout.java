package org.ruvale.layout;

import com.google.common.collect.ImmutableList;
import com.google.protobuf.ByteString;

/**
 * The persons of one epoch. Each row below the epoch's watermarks that is neither replaced nor a
 * withdrawal belongs to exactly one live person. Masked persons can name the same rows.
 *
 * @param digest the digest of the layout's manifest, which the epoch names
 */
public record Layout(ByteString digest, ImmutableList<MaskedSegment> segments) {
  /** The version of the manifest and tombstone formats. */
  public static final int FORMAT_VERSION = 1;

  public long countPersons() {
    return segments.stream().mapToLong(segment -> segment.liveMask().cardinality()).sum();
  }

  public void forEachPerson(PersonVisitor visitor) {
    segments.forEach(segment -> segment.forEachPerson(visitor));
  }
}
