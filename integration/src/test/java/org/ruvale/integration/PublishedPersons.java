package org.ruvale.integration;

import com.google.common.primitives.Longs;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.ruvale.verification.evaluation.LinkReader;

final class PublishedPersons {
  private PublishedPersons() {}

  /** Returns each person's id by its rows, in the latest epoch. */
  static Map<List<Long>, Long> readPersons(LinkReader links) throws Exception {
    Map<List<Long>, Long> persons = new HashMap<>();
    links
        .readSnapshot(links.readLatestEpoch())
        .layout()
        .forEachPerson((personId, rowIds) -> persons.put(Longs.asList(rowIds), personId));
    return persons;
  }
}
