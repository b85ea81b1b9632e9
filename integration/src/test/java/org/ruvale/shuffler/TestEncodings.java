package org.ruvale.shuffler;

import static org.ruvale.linkage.EncodingLayout.ENTRY_BYTES;
import static org.ruvale.linkage.EncodingLayout.ENTRY_WORDS;
import static org.ruvale.linkage.EncodingLayout.TOKEN_BITS;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.ruvale.linkage.SketchField;

/** Encodings with chosen blocks, of persons who come in pairs of twins. */
final class TestEncodings {
  private static final int SLOT_COUNT = 3;
  private static final List<String> FIELD_GROUPS = List.of("GIVEN", "FAMILY", "BIRTH", "");

  private TestEncodings() {}

  /** Returns an encoding in the given blocks. Each field group is wrong at {@code errorRate}. */
  static byte[] createEncoding(
      int person, double errorRate, RandomGenerator random, long... blocks) {
    long[] groupSeeds = new long[FIELD_GROUPS.size()];
    for (int group = 0; group < groupSeeds.length; group++) {
      long correctSeed = group == 0 ? person : person / 2;
      groupSeeds[group] = random.nextDouble() < errorRate ? random.nextLong() : correctSeed;
    }
    long[] words = new long[ENTRY_WORDS];
    for (SketchField field : SketchField.values()) {
      if (field.name().endsWith("_CLASS")) {
        field.setValue(words, 0, 2);
      } else if (field.getWidth() > 2
          && field != SketchField.BLOCK_KIND
          && field != SketchField.ORDINAL) {
        int group = 0;
        while (!field.name().startsWith(FIELD_GROUPS.get(group))) {
          group++;
        }
        var fieldRandom = new SplittableRandom(groupSeeds[group] * 64 + field.ordinal());
        field.setValue(words, 0, fieldRandom.nextInt(1, 1 << field.getWidth()));
      }
    }
    ByteBuffer encoding =
        ByteBuffer.allocate(SLOT_COUNT * ENTRY_BYTES).order(ByteOrder.LITTLE_ENDIAN);
    for (long block : blocks) {
      long token = new SplittableRandom(block).nextLong(1, 1L << TOKEN_BITS);
      encoding.putLong(words[0] | token << (Long.SIZE - TOKEN_BITS));
      encoding.putLong(words[1]).putLong(words[2]);
    }
    return encoding.array();
  }
}
