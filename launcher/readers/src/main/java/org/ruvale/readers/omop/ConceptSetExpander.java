package org.ruvale.readers.omop;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.stream.Collectors.toCollection;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import org.ruvale.readers.omop.ConceptSet.Item;
import org.ruvale.readers.table.Tables;

/**
 * Resolves concept sets as ATLAS does: the included concepts with their descendants and the
 * concepts that map to either, without the same of the excluded ones. Each table is scanned once.
 */
public final class ConceptSetExpander {
  private final SetMultimap<Long, Long> descendants = HashMultimap.create();
  private final SetMultimap<Long, Long> mappedConcepts = HashMultimap.create();
  private final Map<Long, Member> members = new HashMap<>();

  /** A concept of an expanded set. */
  public record Member(String vocabulary, String code) {}

  private ConceptSetExpander() {}

  /**
   * Returns the members of each set by concept id.
   *
   * @throws IllegalArgumentException if {@code vocabulary} lacks an item or a needed table
   */
  public static List<SortedMap<Long, Member>> expandSets(List<ConceptSet> sets, Tables vocabulary)
      throws IOException {
    List<Item> items = sets.stream().flatMap(set -> set.items().stream()).toList();
    var expander = new ConceptSetExpander();
    expander.loadDescendants(items, vocabulary);
    expander.loadMappedConcepts(items, vocabulary);
    expander.loadMembers(items, vocabulary);
    return sets.stream().map(expander::expandSet).toList();
  }

  private void loadDescendants(List<Item> items, Tables vocabulary) throws IOException {
    Set<Long> ancestors =
        items.stream().filter(Item::includesDescendants).map(Item::conceptId).collect(toSet());
    if (ancestors.isEmpty()) {
      return;
    }
    vocabulary
        .getTable("concept_ancestor")
        .readParts(
            List.of("ancestor_concept_id"),
            Set.of("descendant_concept_id"),
            cursor -> {
              int ancestorIndex = cursor.getColumn("ancestor_concept_id");
              int descendantIndex = cursor.getColumn("descendant_concept_id");
              checkArgument(
                  cursor.advanceRow(),
                  "%s has no rows, so no descendants",
                  cursor.getSource().name());
              do {
                long ancestor = Ids.requireConceptId(cursor, ancestorIndex);
                if (ancestors.contains(ancestor)) {
                  descendants.put(ancestor, Ids.requireConceptId(cursor, descendantIndex));
                }
              } while (cursor.advanceRow());
            });
  }

  private void loadMappedConcepts(List<Item> items, Tables vocabulary) throws IOException {
    Set<Long> targets =
        items.stream()
            .filter(Item::includesMapped)
            .flatMap(item -> listConcepts(item).stream())
            .collect(toSet());
    if (targets.isEmpty()) {
      return;
    }
    vocabulary
        .getTable("concept_relationship")
        .readParts(
            List.of("concept_id_1"),
            Set.of(),
            cursor -> {
              int sourceIndex = cursor.getColumn("concept_id_1");
              int targetIndex = cursor.getColumn("concept_id_2");
              int relationshipIndex = cursor.getColumn("relationship_id");
              int invalidIndex = cursor.findColumn("invalid_reason");
              while (cursor.advanceRow()) {
                long target = Ids.requireConceptId(cursor, targetIndex);
                if (targets.contains(target)
                    && cursor.getCell(relationshipIndex).equals("Maps to")
                    && cursor.getCell(invalidIndex).isEmpty()) {
                  mappedConcepts.put(target, Ids.requireConceptId(cursor, sourceIndex));
                }
              }
            });
  }

  private void loadMembers(List<Item> items, Tables vocabulary) throws IOException {
    Set<Long> ids = items.stream().flatMap(item -> listConcepts(item).stream()).collect(toSet());
    Vocabulary.scanConcepts(
        vocabulary.getTable("concept"),
        (id, concept) -> {
          if (ids.contains(id)) {
            members.put(id, new Member(concept.vocabulary(), concept.code()));
          }
        });
    Set<Long> unknownIds =
        items.stream()
            .map(Item::conceptId)
            .filter(id -> !members.containsKey(id))
            .collect(toCollection(TreeSet::new));
    checkArgument(
        unknownIds.isEmpty(),
        "the table concept in %s lacks %s; download their vocabularies, or remove these items",
        vocabulary.getName(),
        unknownIds);
  }

  /** Returns the concepts of {@code item} that the loaded tables give. */
  private Set<Long> listConcepts(Item item) {
    Set<Long> ids = new HashSet<>(Set.of(item.conceptId()));
    if (item.includesDescendants()) {
      ids.addAll(descendants.get(item.conceptId()));
    }
    if (item.includesMapped()) {
      List.copyOf(ids).forEach(id -> ids.addAll(mappedConcepts.get(id)));
    }
    return ids;
  }

  private SortedMap<Long, Member> expandSet(ConceptSet set) {
    Set<Long> includedIds = new HashSet<>();
    Set<Long> excludedIds = new HashSet<>();
    for (Item item : set.items()) {
      (item.isExcluded() ? excludedIds : includedIds).addAll(listConcepts(item));
    }
    SortedMap<Long, Member> result = new TreeMap<>();
    for (long id : Sets.difference(includedIds, excludedIds)) {
      Member member = members.get(id);
      if (member != null) {
        result.put(id, member);
      }
    }
    return result;
  }
}
