package org.ruvale.site.standby;

import static com.google.common.base.Preconditions.checkArgument;

import org.ruvale.wire.StandbyColumn;

/** Refuses a code that does not fit the standby shares, so that none is ever dropped. */
public final class CodeLimits {
  private CodeLimits() {}

  /**
   * Checks the normalized code at index {@code slot} of a cell.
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
        code.length() <= column.getCodeLength(),
        "the site's standby shares hold codes of %s characters; raise standby_code_length",
        column.getCodeLength());
  }
}
