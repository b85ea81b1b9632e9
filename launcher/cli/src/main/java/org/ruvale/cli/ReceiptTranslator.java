package org.ruvale.cli;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.ruvale.client.RefusalException;
import org.ruvale.readers.Conversion;
import org.ruvale.readers.Origins.Origin;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Rewrites a site's answers, which name lines of a converted file, to name the input's rows. */
record ReceiptTranslator(Conversion conversion) {
  private static final Pattern LINE = Pattern.compile("\\bline (\\d{1,18})\\b");

  RefusalException translateRefusal(RefusalException refusal) throws IOException {
    ObjectNode problem = refusal.getProblem().deepCopy().asObject();
    translateErrors(problem, findOrigins(problem));
    if (!problem.path("errors").isEmpty()) {
      problem.put("detail", problem.path("detail").asString("").replaceFirst("(?s) First: .*", ""));
    }
    return refusal.withProblem(problem);
  }

  /** Also adds the reader's notes. */
  void translateReceipt(ObjectNode receipt) throws IOException {
    Map<Long, Origin> origins = findOrigins(receipt);
    for (JsonNode row : receipt.path("rejected_rows")) {
      translateErrors(row.asObject(), origins);
      translatePosition(row.asObject(), origins);
    }
    ArrayNode notes = receipt.withArray("/quality/notes");
    List<String> texts = new ArrayList<>(conversion.notes());
    notes.forEach(note -> texts.add(translateText(note.asString(), origins)));
    notes.removeAll();
    texts.forEach(notes::add);
  }

  private Map<Long, Origin> findOrigins(JsonNode document) throws IOException {
    SortedSet<Long> lines = new TreeSet<>();
    document.findValues("line").forEach(line -> lines.add(line.asLong()));
    LINE.matcher(document.toString())
        .results()
        .forEach(match -> lines.add(Long.parseLong(match.group(1))));
    return conversion.origins().findOrigins(lines);
  }

  private static void translateErrors(ObjectNode owner, Map<Long, Origin> origins) {
    for (JsonNode node : owner.path("errors")) {
      ObjectNode error = node.asObject();
      Origin origin = origins.get(error.path("line").asLong());
      String column = error.path("column").asString("");
      if (origin != null && !origin.error().isEmpty()) {
        error.put("cause", origin.error()).remove("column");
      } else {
        error.put("cause", translateText(error.path("cause").asString(""), origins));
        if (origin != null && origin.source().columnNames().containsKey(column)) {
          error.put("column", origin.source().columnNames().get(column));
        }
      }
      translatePosition(error, origins);
    }
  }

  private static void translatePosition(ObjectNode entry, Map<Long, Origin> origins) {
    Origin origin = origins.get(entry.path("line").asLong());
    if (origin != null) {
      entry.put("line", origin.position());
      entry.put("source", origin.source().formatPosition(origin.position()));
    }
  }

  private static String translateText(String text, Map<Long, Origin> origins) {
    return LINE.matcher(text)
        .replaceAll(match -> {
          Origin origin = origins.get(Long.parseLong(requireNonNull(match.group(1))));
          return Matcher.quoteReplacement(
              origin == null ? match.group() : origin.source().formatPosition(origin.position()));
        });
  }
}
