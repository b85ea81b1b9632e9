package org.ruvale.site.standby;

import static com.google.common.base.Preconditions.checkArgument;

import org.ruvale.query.schema.CodeRange;
import org.ruvale.wire.StandbyColumn;

/** Refuses a code that does not fit the standby shares, so that none is ever dropped. */
public final class CodeLimits {
  /** Beside the longest code; the OPS code 5-820.00 and the NDC 0002-3227-30 have 2. */
  static final int MAX_PUNCTUATION_COUNT = 2;

  private CodeLimits() {}

  /**
   * Checks the stored code at index {@code slot} of a cell.
   *
   * @throws IllegalArgumentException with the setting to raise
   */
  public static void checkCode(StandbyColumn column, int slot, String code) {
    checkArgument(
        slot < column.getSlotCount(),
        "the site's standby shares hold %s codes of %s; raise standby_code_slots",
        column.getSlotCount(),
        column.getName());
    checkArgument(
        CodeRange.normalizeCode(code).length() <= column.getCodeLength()
            && code.length() <= column.getCodeLength() + MAX_PUNCTUATION_COUNT,
        "the site's standby shares hold codes of %s letters and digits, and %s more characters; raise standby_code_length",
        column.getCodeLength(),
        MAX_PUNCTUATION_COUNT);
  }
}
