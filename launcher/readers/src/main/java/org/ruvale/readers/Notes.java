package org.ruvale.readers;

import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** What a reader has left out or interpreted, for the receipt. No note quotes a cell. */
public final class Notes {
  private final List<String> statements = new ArrayList<>();
  private final Multiset<String> counts = LinkedHashMultiset.create();

  public void addStatement(String statement) {
    statements.add(statement);
  }

  public void countRow(String description) {
    counts.add(description);
  }

  List<String> listNotes() {
    return Stream.concat(
            statements.stream(),
            counts.entrySet().stream().map(entry -> entry.getElement() + ": " + entry.getCount()))
        .toList();
  }
}
