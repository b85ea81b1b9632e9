package org.ruvale.layout;

import java.util.Arrays;
import java.util.BitSet;

/**
 * A segment with its live mask in one layout.
 *
 * @param liveMask bit i is set if the person with index i is live; must not be modified
 */
public record MaskedSegment(Segment segment, BitSet liveMask) {
  public boolean isLive(Bucket bucket, int person) {
    return liveMask.get(bucket.firstPersonIndex() + person);
  }

  /** Returns a bucket's live mask: person p is bit {@code p % 64} of word {@code p / 64}. */
  public long[] getLiveWords(Bucket bucket) {
    int start = bucket.firstPersonIndex();
    long[] words = liveMask.get(start, start + bucket.getPersonCount()).toLongArray();
    return Arrays.copyOf(words, Math.ceilDiv(bucket.getPersonCount(), Long.SIZE));
  }

  public void forEachPerson(PersonVisitor visitor) {
    for (Bucket bucket : segment.buckets()) {
      for (int person = 0; person < bucket.getPersonCount(); person++) {
        if (isLive(bucket, person)) {
          visitor.visitPerson(bucket.personIds()[person], bucket.getRowIds(person));
        }
      }
    }
  }
}
