package org.ruvale.encoding;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.crypto.tink.InsecureSecretKeyAccess;
import com.google.crypto.tink.util.SecretBytes;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongList;
import java.nio.ByteBuffer;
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
  private static final int INPUT_COUNT = SALT_INPUTS + HASHED_FIELDS.length;

  private final Cipher cipher;
  private final ByteBuffer input = ByteBuffer.allocate(INPUT_COUNT * AES_BLOCK_BYTES);
  private final ByteBuffer output = ByteBuffer.allocate(INPUT_COUNT * AES_BLOCK_BYTES);
  private final long[] values = new long[HASHED_FIELDS.length];
  private final int[] columns = new int[LetterCode.COLUMN_COUNT];
  private long randomBits;

  @SuppressWarnings("InsecureCryptoUsage") // ECB evaluates the function; it encrypts no message.
  EntryWriter(SecretBytes linkageKey) {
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
    for (int index = 0; index < SALT_INPUTS; index++) {
      input.putLong(index * AES_BLOCK_BYTES + Long.BYTES, index);
    }
  }

  /** Overwrites one entry of {@code words} for each block, leaving its unsalted fields 0. */
  void writeEntries(
      LongList blocks, NormalizedIdentity identity, long personalIdentifier, long[] words) {
    for (int index = 0; index < HASHED_FIELDS.length; index++) {
      values[index] = getFieldValue(HASHED_FIELDS[index], identity, personalIdentifier);
      input.putLong(
          (SALT_INPUTS + index) * AES_BLOCK_BYTES + Long.BYTES,
          values[index] + ((long) getDomain(HASHED_FIELDS[index], identity).ordinal() << 56));
    }
    for (int index = 0; index < blocks.size(); index++) {
      evaluateFunction(blocks.getLong(index));
      writeEntry(identity, words, index * EncodingLayout.ENTRY_WORDS);
    }
  }

  private void writeEntry(NormalizedIdentity identity, long[] words, int offset) {
    Arrays.fill(words, offset, offset + EncodingLayout.ENTRY_WORDS, 0);
    long token = Math.max(1, EncodingLayout.getToken(output.getLong(0)));
    words[offset] = token << (Long.SIZE - EncodingLayout.TOKEN_BITS);
    for (int index = 0; index < HASHED_FIELDS.length; index++) {
      if (values[index] != Fingerprints.MISSING) {
        SketchField field = HASHED_FIELDS[index];
        randomBits = output.getLong((SALT_INPUTS + index) * AES_BLOCK_BYTES);
        field.setValue(words, offset, 1 + drawBelow((1 << field.getWidth()) - 1));
      }
    }
    writeLetters(identity, words, offset);
    writeFlags(identity, words, offset);
    BirthDate date = identity.birthDate();
    boolean hasYear = date.year() != 0;
    randomBits = output.getLong(PERMUTATION_BITS_OFFSET);
    SketchField.BIRTH_DECADE.setValue(
        words, offset, permuteValue(hasYear, date.getShortYear() / 10, 13));
    SketchField.BIRTH_YEAR_DIGIT.setValue(
        words, offset, permuteValue(hasYear, date.year() % 10, 13));
    SketchField.BIRTH_MONTH.setValue(
        words, offset, permuteValue(date.month() != 0, date.month(), 13));
    randomBits = output.getLong(PERMUTATION_BITS_OFFSET + Long.BYTES);
    SketchField.BIRTH_DAY.setValue(words, offset, permuteValue(date.day() != 0, date.day(), 31));
    SketchField.SEX.setValue(words, offset, permuteValue(identity.sex() != 0, identity.sex(), 3));
  }

  private void evaluateFunction(long block) {
    for (int index = 0; index < INPUT_COUNT; index++) {
      input.putLong(index * AES_BLOCK_BYTES, block);
    }
    try {
      cipher.update(input.array(), 0, input.capacity(), output.array(), 0);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("AES output does not fit its buffer", e);
    }
  }

  /** Masks the flags, so that a linker sees only whether two records of a block differ in them. */
  private void writeFlags(NormalizedIdentity identity, long[] words, int offset) {
    randomBits = output.getLong(FLAG_BITS_OFFSET);
    SketchField.GIVEN_COMPOUND.setValue(
        words, offset, drawBelow(2) ^ (identity.given().isCompound() ? 1 : 0));
    SketchField.FAMILY_COMPOUND.setValue(
        words, offset, drawBelow(2) ^ (identity.family().isCompound() ? 1 : 0));
    int width = SketchField.ORDINAL.getWidth();
    int ordinalBit = 1 << ((identity.getOrdinal() + drawBelow(width)) % width);
    SketchField.ORDINAL.setValue(
        words, offset, drawBelow(1 << width) ^ (identity.getOrdinal() == 0 ? 0 : ordinalBit));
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

  /** Encodes both letter sets with columns and masks that depend on the block. */
  private void writeLetters(NormalizedIdentity identity, long[] words, int offset) {
    System.arraycopy(ALL_COLUMNS, 0, columns, 0, columns.length);
    int usedLetters = identity.given().letters() | identity.family().letters();
    for (int letter = 0; usedLetters >>> letter != 0; letter++) {
      if (letter % DRAWS_PER_WORD == 0) {
        randomBits = output.getLong(COLUMN_BITS_OFFSET + letter / DRAWS_PER_WORD * Long.BYTES);
      }
      IntArrays.swap(columns, letter, letter + drawBelow(columns.length - letter));
    }
    SketchField.GIVEN_LETTERS.setValue(
        words, offset, maskLetters(identity.given(), output.getInt(MASKS_OFFSET)));
    SketchField.FAMILY_LETTERS.setValue(
        words, offset, maskLetters(identity.family(), output.getInt(MASKS_OFFSET + Integer.BYTES)));
  }

  private int maskLetters(Name name, int mask) {
    if (name.isMissing()) {
      return 0;
    }
    int masked = mask;
    for (int remaining = name.letters(); remaining != 0; remaining &= remaining - 1) {
      masked ^= columns[Integer.numberOfTrailingZeros(remaining)];
    }
    return masked;
  }

  /**
   * Permutes a small value, free of collisions. One affine map would keep the ratios of differences
   * among three people's dates, so two are applied, around a power that permutes the residues.
   */
  private int permuteValue(boolean present, int value, int prime) {
    int inner = ((1 + drawBelow(prime - 1)) * value + drawBelow(prime)) % prime;
    int cube = inner * inner * inner;
    int seventhPower = cube * cube % prime * inner;
    int permuted = ((1 + drawBelow(prime - 1)) * seventhPower + drawBelow(prime)) % prime;
    return present ? 1 + permuted : 0;
  }

  /** Takes the next mixed-radix digit of {@link #randomBits}. */
  private int drawBelow(int bound) {
    int digit = (int) Math.unsignedMultiplyHigh(randomBits, bound);
    randomBits *= bound;
    return digit;
  }
}
