package org.ruvale.encoding;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.common.math.LongMath;
import com.google.crypto.tink.InsecureSecretKeyAccess;
import com.google.crypto.tink.util.SecretBytes;
import it.unimi.dsi.fastutil.longs.LongList;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.security.GeneralSecurityException;
import java.util.Arrays;
import java.util.stream.IntStream;
import javax.crypto.Cipher;
import javax.crypto.spec.SecretKeySpec;
import org.ruvale.linkage.EncodingLayout;
import org.ruvale.linkage.LetterCode;
import org.ruvale.linkage.SketchField;

/**
 * Writes the token and the salted sketches of one record for each block. Not thread-safe.
 *
 * <p>Every secret bit is AES-256, used as a pseudorandom function, of (block fingerprint, value
 * fingerprint and field). So sketches of different blocks are independent.
 */
final class EntryWriter {
  private static final int KEY_BYTES = 32;
  private static final int AES_BLOCK_BYTES = 16;
  private static final int DRAWS_PER_WORD = 8;
  private static final int[] ALL_COLUMNS =
      IntStream.range(0, LetterCode.COLUMN_COUNT).map(LetterCode::getColumn).toArray();

  /** The first inputs of the function depend on the block alone. */
  private static final int SALT_INPUTS = 4;

  // Byte offsets in the output of those inputs, which starts with the token.
  private static final int MASKS_OFFSET = 8;
  private static final int COLUMN_BITS_OFFSET = 16;
  private static final int PERMUTATION_BITS_OFFSET = 40;
  private static final int FLAG_BITS_OFFSET = 56;

  private static final SketchField[] HASHED_FIELDS = {
    SketchField.GIVEN_FIRST_WORD,
    SketchField.FAMILY_FIRST_WORD,
    SketchField.GIVEN_ROOT,
    SketchField.GIVEN_PREFIX,
    SketchField.FAMILY_TAIL,
    SketchField.FAMILY_SOUND,
    SketchField.BIRTH_MONTH_DAY,
    SketchField.HOUSE_NUMBER,
    SketchField.STREET_PREFIX,
    SketchField.STREET_SUFFIX,
    SketchField.CITY,
    SketchField.POSTAL_CODE,
    SketchField.PERSONAL_IDENTIFIER
  };
  private static final int MAX_INPUT_COUNT = SALT_INPUTS + HASHED_FIELDS.length;

  /** The JDK's vectorized AES takes this many bytes at once, and any rest block by block. */
  private static final int AES_STRIDE_BYTES = 512;

  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
  private static final Residues MODULO_3 = new Residues(3);
  private static final Residues MODULO_13 = new Residues(13);
  private static final Residues MODULO_31 = new Residues(31);

  private final Cipher cipher;

  /** The inputs of the function for all blocks of a record, and then its outputs. */
  private final byte[] input;

  private final byte[] output;

  /** For each input of a block, its second word and its field. A missing value has no input. */
  private final long[] values = new long[MAX_INPUT_COUNT];

  private final SketchField[] fields = new SketchField[MAX_INPUT_COUNT];
  private final int[] columns = new int[LetterCode.COLUMN_COUNT];
  private int inputCount;

  /** Tables that replace the divisions by a prime. */
  private static final class Residues {
    final int prime;
    final byte[] remainders;
    final byte[] seventhPowers;

    Residues(int prime) {
      this.prime = prime;
      // Any two digits can be typed as a month or a day.
      remainders = new byte[100 * prime];
      seventhPowers = new byte[remainders.length];
      for (int value = 0; value < remainders.length; value++) {
        remainders[value] = (byte) (value % prime);
        seventhPowers[value] = (byte) (LongMath.pow(value % prime, 7) % prime);
      }
    }

    /** Returns the factor by which {@link #permuteValue} consumes its random bits. */
    int countPermutations() {
      return (prime - 1) * prime * (prime - 1) * prime;
    }

    /**
     * Permutes a small value, free of collisions. One affine map would keep the ratios of
     * differences among three people's dates, so two are applied, around a power that permutes the
     * residues.
     */
    int permuteValue(boolean present, int value, long randomBits) {
      int power = seventhPowers[applyAffineMap(value, randomBits)];
      return present ? 1 + remainders[applyAffineMap(power, randomBits * (prime - 1) * prime)] : 0;
    }

    private int applyAffineMap(int value, long randomBits) {
      return (1 + drawBelow(randomBits, prime - 1)) * value
          + drawBelow(randomBits * (prime - 1), prime);
    }
  }

  @SuppressWarnings("InsecureCryptoUsage") // ECB evaluates the function; it encrypts no message.
  EntryWriter(SecretBytes linkageKey, int maxBlockCount) {
    checkArgument(
        linkageKey.size() == KEY_BYTES,
        "linkageKey has %s bytes, expected %s",
        linkageKey.size(),
        KEY_BYTES);
    String label = "ruvale encoding " + EncodingLayout.VERSION;
    byte[] key =
        Hashing.hmacSha256(linkageKey.toByteArray(InsecureSecretKeyAccess.get()))
            .hashString(label, UTF_8)
            .asBytes();
    try {
      cipher = Cipher.getInstance("AES/ECB/NoPadding");
      cipher.init(Cipher.ENCRYPT_MODE, new SecretKeySpec(key, "AES"));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("AES-256 is not available", e);
    }
    input = new byte[maxBlockCount * MAX_INPUT_COUNT * AES_BLOCK_BYTES + AES_STRIDE_BYTES];
    output = new byte[input.length];
    Arrays.setAll(values, index -> index);
  }

  /** Overwrites one entry of {@code words} for each block, leaving its unsalted fields 0. */
  void writeEntries(
      LongList blocks, NormalizedIdentity identity, long personalIdentifier, long[] words) {
    inputCount = SALT_INPUTS;
    for (SketchField field : HASHED_FIELDS) {
      long value = getFieldValue(field, identity, personalIdentifier);
      if (value != Fingerprints.MISSING) {
        fields[inputCount] = field;
        values[inputCount++] = value + ((long) getDomain(field, identity).ordinal() << 56);
      }
    }
    evaluateFunction(blocks);
    Arrays.fill(words, 0, blocks.size() * EncodingLayout.ENTRY_WORDS, 0);
    for (int index = 0; index < blocks.size(); index++) {
      int start = index * inputCount * AES_BLOCK_BYTES;
      int offset = index * EncodingLayout.ENTRY_WORDS;
      writeHashes(start, words, offset);
      writeLetters(identity, start, words, offset);
      writeFlags(identity, readWord(start + FLAG_BITS_OFFSET), words, offset);
      writeDateAndSex(identity, start, words, offset);
    }
  }

  private void evaluateFunction(LongList blocks) {
    int size = 0;
    for (int blockIndex = 0; blockIndex < blocks.size(); blockIndex++) {
      long block = blocks.getLong(blockIndex);
      for (int index = 0; index < inputCount; index++, size += AES_BLOCK_BYTES) {
        WORDS.set(input, size, block);
        WORDS.set(input, size + Long.BYTES, values[index]);
      }
    }
    try {
      cipher.update(input, 0, Math.ceilDiv(size, AES_STRIDE_BYTES) * AES_STRIDE_BYTES, output, 0);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("AES output does not fit its buffer", e);
    }
  }

  private long readWord(int outputOffset) {
    return (long) WORDS.get(output, outputOffset);
  }

  /** Writes the token and the hashed fields from the outputs at {@code output[start]}. */
  private void writeHashes(int start, long[] words, int offset) {
    long token = Math.max(1, EncodingLayout.getToken(readWord(start)));
    words[offset] = token << (Long.SIZE - EncodingLayout.TOKEN_BITS);
    for (int index = SALT_INPUTS; index < inputCount; index++) {
      SketchField field = fields[index];
      long randomBits = readWord(start + index * AES_BLOCK_BYTES);
      field.setValue(words, offset, 1 + drawBelow(randomBits, (1 << field.getWidth()) - 1));
    }
  }

  private void writeDateAndSex(NormalizedIdentity identity, int start, long[] words, int offset) {
    BirthDate date = identity.birthDate();
    boolean hasYear = date.year() != 0;
    long randomBits = readWord(start + PERMUTATION_BITS_OFFSET);
    SketchField.BIRTH_DECADE.setValue(
        words, offset, MODULO_13.permuteValue(hasYear, date.getShortYear() / 10, randomBits));
    randomBits *= MODULO_13.countPermutations();
    SketchField.BIRTH_YEAR_DIGIT.setValue(
        words, offset, MODULO_13.permuteValue(hasYear, date.year() % 10, randomBits));
    randomBits *= MODULO_13.countPermutations();
    SketchField.BIRTH_MONTH.setValue(
        words, offset, MODULO_13.permuteValue(date.month() != 0, date.month(), randomBits));
    randomBits = readWord(start + PERMUTATION_BITS_OFFSET + Long.BYTES);
    SketchField.BIRTH_DAY.setValue(
        words, offset, MODULO_31.permuteValue(date.day() != 0, date.day(), randomBits));
    randomBits *= MODULO_31.countPermutations();
    SketchField.SEX.setValue(
        words, offset, MODULO_3.permuteValue(identity.sex() != 0, identity.sex(), randomBits));
  }

  /** Masks the flags, so that a linker sees only whether two records of a block differ in them. */
  private static void writeFlags(
      NormalizedIdentity identity, long randomBits, long[] words, int offset) {
    SketchField.GIVEN_COMPOUND.setValue(
        words, offset, drawBelow(randomBits, 2) ^ (identity.given().isCompound() ? 1 : 0));
    SketchField.FAMILY_COMPOUND.setValue(
        words, offset, drawBelow(randomBits * 2, 2) ^ (identity.family().isCompound() ? 1 : 0));
    int width = SketchField.ORDINAL.getWidth();
    int ordinal = identity.getOrdinal();
    int ordinalBit = ordinal == 0 ? 0 : 1 << ((ordinal + drawBelow(randomBits * 4, width)) % width);
    SketchField.ORDINAL.setValue(
        words, offset, drawBelow(randomBits * 4 * width, 1 << width) ^ ordinalBit);
  }

  /** Returns the field whose hash function a field uses: equal words in both get equal values. */
  private static SketchField getDomain(SketchField field, NormalizedIdentity identity) {
    return switch (field) {
      case FAMILY_FIRST_WORD -> SketchField.GIVEN_FIRST_WORD;
      case FAMILY_TAIL -> identity.family().isCompound() ? SketchField.GIVEN_FIRST_WORD : field;
      case GIVEN_PREFIX -> identity.given().isCompound() ? SketchField.GIVEN_ROOT : field;
      default -> field;
    };
  }

  private static long getFieldValue(
      SketchField field, NormalizedIdentity identity, long personalIdentifier) {
    return switch (field) {
      case GIVEN_FIRST_WORD -> identity.given().firstWord();
      case GIVEN_ROOT -> identity.given().root();
      case GIVEN_PREFIX ->
          Fingerprints.selectPresent(identity.given().secondRoot(), identity.given().prefix());
      case FAMILY_FIRST_WORD -> identity.family().firstWord();
      case FAMILY_TAIL ->
          Fingerprints.selectPresent(identity.family().secondWord(), identity.family().tail());
      case FAMILY_SOUND -> identity.family().sound();
      case BIRTH_MONTH_DAY -> identity.birthDate().getUnorderedMonthDay();
      case HOUSE_NUMBER -> identity.address().houseNumber();
      case STREET_PREFIX -> identity.address().streetPrefix();
      case STREET_SUFFIX -> identity.address().streetSuffix();
      case CITY -> identity.address().city();
      case POSTAL_CODE -> identity.address().postalCode();
      case PERSONAL_IDENTIFIER -> personalIdentifier;
      default -> throw new IllegalArgumentException("not a hashed field: " + field);
    };
  }

  /**
   * Encodes both letter sets with masks that depend on the block, and with columns that a partial
   * Fisher-Yates shuffle assigns.
   */
  private void writeLetters(NormalizedIdentity identity, int start, long[] words, int offset) {
    System.arraycopy(ALL_COLUMNS, 0, columns, 0, columns.length);
    int givenLetters = identity.given().letters();
    int familyLetters = identity.family().letters();
    long masks = readWord(start + MASKS_OFFSET);
    int givenSketch = (int) (masks >>> Integer.SIZE);
    int familySketch = (int) masks;
    long randomBits = 0;
    for (int letter = 0; (givenLetters | familyLetters) >>> letter != 0; letter++) {
      if (letter % DRAWS_PER_WORD == 0) {
        randomBits = readWord(start + COLUMN_BITS_OFFSET + letter / DRAWS_PER_WORD * Long.BYTES);
      }
      int remainingCount = LetterCode.COLUMN_COUNT - letter;
      int index = letter + drawBelow(randomBits, remainingCount);
      randomBits *= remainingCount;
      int column = columns[index];
      columns[index] = columns[letter];
      givenSketch ^= column & -(givenLetters >>> letter & 1);
      familySketch ^= column & -(familyLetters >>> letter & 1);
    }
    SketchField.GIVEN_LETTERS.setValue(
        words, offset, identity.given().isMissing() ? 0 : givenSketch);
    SketchField.FAMILY_LETTERS.setValue(
        words, offset, identity.family().isMissing() ? 0 : familySketch);
  }

  /**
   * Returns the first mixed-radix digit of {@code randomBits}. Their product with {@code bound} has
   * the remaining digits.
   */
  private static int drawBelow(long randomBits, int bound) {
    return (int) Math.unsignedMultiplyHigh(randomBits, bound);
  }
}
