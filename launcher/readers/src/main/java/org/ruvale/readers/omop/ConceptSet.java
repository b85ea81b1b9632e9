package org.ruvale.readers.omop;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.primitives.Longs;
import java.util.ArrayList;
import java.util.List;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * A concept set expression, as ATLAS exports it.
 *
 * @param name empty if the file has none
 */
public record ConceptSet(String name, List<Item> items) {
  /** One row of the expression. */
  public record Item(
      long conceptId, boolean isExcluded, boolean includesDescendants, boolean includesMapped) {}

  /**
   * Parses an expression, a named concept set, or the concept sets of a cohort definition.
   *
   * @throws IllegalArgumentException with the cause
   */
  public static List<ConceptSet> parseSets(String json) {
    JsonNode document;
    try {
      document = JsonMapper.shared().readTree(json);
    } catch (JacksonException e) {
      throw new IllegalArgumentException(
          "expected the JSON of an ATLAS concept set: " + e.getOriginalMessage(), e);
    }
    JsonNode cohortSets = document.findPath("ConceptSets");
    return cohortSets.isEmpty()
        ? List.of(parseSet(document))
        : cohortSets.valueStream().map(ConceptSet::parseSet).toList();
  }

  private static ConceptSet parseSet(JsonNode set) {
    JsonNode entries = (set.has("expression") ? set.get("expression") : set).path("items");
    checkArgument(
        entries.isArray() && !entries.isEmpty(),
        "expected an ATLAS concept set, with at least one entry in \"items\"");
    List<Item> items = new ArrayList<>();
    for (JsonNode entry : entries) {
      int number = items.size() + 1;
      JsonNode concept = entry.path("concept");
      JsonNode idNode = concept.path(concept.has("CONCEPT_ID") ? "CONCEPT_ID" : "conceptId");
      Long id = Longs.tryParse(idNode.asString(""));
      if (id == null) {
        throw new IllegalArgumentException("item " + number + " has no integer concept.CONCEPT_ID");
      }
      items.add(
          new Item(
              id,
              parseFlag(entry, "isExcluded", number),
              parseFlag(entry, "includeDescendants", number),
              parseFlag(entry, "includeMapped", number)));
    }
    return new ConceptSet(set.path("name").asString(""), items);
  }

  private static boolean parseFlag(JsonNode entry, String name, int number) {
    checkArgument(
        !entry.hasNonNull(name) || entry.get(name).isBoolean(),
        "%s of item %s must be true or false",
        name,
        number);
    return entry.path(name).booleanValue(false);
  }
}
