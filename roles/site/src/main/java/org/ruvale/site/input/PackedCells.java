package org.ruvale.site.input;

import java.util.AbstractList;
import java.util.List;
import java.util.RandomAccess;

/**
 * The cells of a row in one string. As separate strings, the rows in flight would be a million
 * objects that the reading thread allocates and every garbage collection copies. Immutable.
 */
public final class PackedCells extends AbstractList<String> implements RandomAccess {
  private final String text;
  private final int[] ends;

  /** Takes the concatenated cells, and the end of each. */
  PackedCells(String text, int[] ends) {
    this.text = text;
    this.ends = ends;
  }

  static PackedCells copyOf(List<String> cells) {
    int[] ends = new int[cells.size()];
    for (int index = 0, end = 0; index < ends.length; index++) {
      end += cells.get(index).length();
      ends[index] = end;
    }
    return new PackedCells(String.join("", cells), ends);
  }

  public int getCharacterCount() {
    return text.length();
  }

  boolean hasLineBreak() {
    return text.indexOf('\n') >= 0 || text.indexOf('\r') >= 0;
  }

  @Override
  public String get(int index) {
    return text.substring(index == 0 ? 0 : ends[index - 1], ends[index]);
  }

  @Override
  public int size() {
    return ends.length;
  }
}
