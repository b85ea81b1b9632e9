package org.ruvale.verification.privacy;

import static org.ruvale.linkage.EncodingLayout.ENTRY_WORDS;

import java.util.List;
import org.ruvale.linkage.LetterCode;
import org.ruvale.linkage.SketchField;
import org.ruvale.verification.linkage.BlockIndex;
import org.ruvale.verification.linkage.EncodingTable;

/** Ruvale's encodings. */
final class BlockScopedView implements LinkerView {
  private static final List<SketchField> GIVEN_NAME =
      List.of(SketchField.GIVEN_LETTERS, SketchField.GIVEN_FIRST_WORD);
  private static final List<SketchField> FAMILY_NAME =
      List.of(SketchField.FAMILY_LETTERS, SketchField.FAMILY_FIRST_WORD);
  private static final List<SketchField> BIRTH_DATE =
      List.of(
          SketchField.BIRTH_DECADE,
          SketchField.BIRTH_YEAR_DIGIT,
          SketchField.BIRTH_MONTH,
          SketchField.BIRTH_DAY);
  private static final List<SketchField> NAME_PARTS =
      List.of(
          SketchField.GIVEN_ROOT,
          SketchField.GIVEN_PREFIX,
          SketchField.FAMILY_SOUND,
          SketchField.FAMILY_TAIL);
  private static final List<List<SketchField>> EQUALITY_GROUPS =
      List.of(
          GIVEN_NAME,
          FAMILY_NAME,
          List.of(SketchField.SEX),
          List.of(SketchField.BIRTH_DECADE),
          List.of(SketchField.BIRTH_YEAR_DIGIT),
          List.of(SketchField.BIRTH_MONTH),
          List.of(SketchField.BIRTH_DAY),
          List.of(SketchField.POSTAL_CODE, SketchField.CITY));

  private final EncodingTable table;
  private final BlockIndex blocks;

  BlockScopedView(EncodingTable table) {
    this.table = table;
    blocks = new BlockIndex(table);
  }

  @Override
  public int getRecordCount() {
    return table.getRecordCount();
  }

  @Override
  public BlockIndex getBlocks() {
    return blocks;
  }

  @Override
  public long[] getFieldBits(int record, Field field) {
    long code = getFieldCode(record, readFirstEntry(record), 0, field);
    return code == 0 ? new long[0] : new long[] {code};
  }

  @Override
  public int getFrequencyClass(int record, Field field) {
    return switch (field) {
      case GIVEN_NAME -> SketchField.GIVEN_CLASS.getValue(readFirstEntry(record), 0);
      case FAMILY_NAME -> SketchField.FAMILY_CLASS.getValue(readFirstEntry(record), 0);
      case BIRTH_DATE -> 0;
    };
  }

  @Override
  public int getRecordLabel(int record) {
    return getFrequencyClass(record, Field.GIVEN_NAME) << 4
        | getFrequencyClass(record, Field.FAMILY_NAME);
  }

  @Override
  public int getSiteTraits(int record) {
    long[] entry = readFirstEntry(record);
    int traits = getRecordLabel(record);
    for (List<SketchField> group : EQUALITY_GROUPS) {
      traits = traits << 1 | (concatenateFields(group, entry, 0) == 0 ? 1 : 0);
    }
    int entryCount = 0;
    while (entryCount < table.getSlotCount() && table.getToken(record, entryCount) != 0) {
      entryCount++;
    }
    return traits << 5 | entryCount;
  }

  @Override
  public long getFieldCode(int record, long[] words, int offset, Field field) {
    List<SketchField> fields =
        switch (field) {
          case GIVEN_NAME -> GIVEN_NAME;
          case FAMILY_NAME -> FAMILY_NAME;
          case BIRTH_DATE -> BIRTH_DATE;
        };
    return concatenateFields(fields, words, offset);
  }

  @Override
  public int compareEntries(int left, int right, long[] words, int leftOffset, int rightOffset) {
    int comparison = 0;
    for (SketchField field : List.of(SketchField.GIVEN_LETTERS, SketchField.FAMILY_LETTERS)) {
      int difference = field.getValue(words, leftOffset) ^ field.getValue(words, rightOffset);
      comparison = comparison << 3 | LetterCode.decodeDistance(difference);
    }
    for (SketchField field : NAME_PARTS) {
      boolean equal = field.getValue(words, leftOffset) == field.getValue(words, rightOffset);
      comparison = comparison << 1 | (equal ? 1 : 0);
    }
    for (List<SketchField> group : EQUALITY_GROUPS) {
      boolean equal =
          concatenateFields(group, words, leftOffset)
              == concatenateFields(group, words, rightOffset);
      comparison = comparison << 1 | (equal ? 1 : 0);
    }
    return comparison;
  }

  private long[] readFirstEntry(int record) {
    long[] words = new long[ENTRY_WORDS];
    table.copyEntry(record, 0, words, 0);
    return words;
  }

  private static long concatenateFields(List<SketchField> fields, long[] words, int offset) {
    long code = 0;
    for (int index = 0; index < fields.size(); index++) {
      code = code << fields.get(index).getWidth() | fields.get(index).getValue(words, offset);
    }
    return code;
  }
}
