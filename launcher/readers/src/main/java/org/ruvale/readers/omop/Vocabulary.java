package org.ruvale.readers.omop;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.ruvale.readers.LookupTable;
import org.ruvale.readers.table.Table;

/** The vocabulary and code of each concept id. */
final class Vocabulary implements AutoCloseable {
  private static final int MAX_CACHED_CONCEPTS = 1 << 16;

  /** Their millions of codes affect no record. */
  private static final Set<String> SKIPPED_VOCABULARIES = Set.of("RxNorm Extension", "NDC", "SPL");

  private final LookupTable concepts;
  private final Long2ObjectMap<Concept> cache = new Long2ObjectOpenHashMap<>();

  /** Both fields are empty for a concept that the table lacks. */
  record Concept(String vocabulary, String code) {
    private static final Set<String> ICD10_VOCABULARIES =
        Set.of("ICD10", "ICD10CM", "ICD10GM", "ICD10CN", "CIM10", "KCD7");

    boolean isKnown() {
      return !vocabulary.isEmpty();
    }

    boolean isIcd10() {
      return ICD10_VOCABULARIES.contains(vocabulary);
    }
  }

  interface ConceptHandler {
    void acceptConcept(long id, Concept concept);
  }

  Vocabulary(Path scratchDirectory) {
    concepts = new LookupTable(scratchDirectory);
  }

  static void scanConcepts(Table conceptTable, ConceptHandler handler) throws IOException {
    conceptTable.readParts(
        List.of("concept_id"),
        Set.of("vocabulary_id", "concept_code"),
        cursor -> {
          int idIndex = cursor.getColumn("concept_id");
          int vocabularyIndex = cursor.getColumn("vocabulary_id");
          int codeIndex = cursor.getColumn("concept_code");
          while (cursor.advanceRow()) {
            handler.acceptConcept(
                Ids.requireConceptId(cursor, idIndex),
                new Concept(cursor.getCell(vocabularyIndex), cursor.getCell(codeIndex)));
          }
        });
  }

  void loadConcepts(Table conceptTable) throws IOException {
    scanConcepts(
        conceptTable,
        (id, concept) -> {
          if (id != 0 && !SKIPPED_VOCABULARIES.contains(concept.vocabulary())) {
            concepts.putValue(Long.toString(id), concept.vocabulary() + '\0' + concept.code());
          }
        });
  }

  Concept getConcept(long id) {
    Concept concept = cache.get(id);
    if (concept == null) {
      String value = concepts.findValue(Long.toString(id));
      String[] fields = (value == null ? "\0" : value).split("\0", 2);
      concept = new Concept(fields[0], fields[1]);
      if (cache.size() == MAX_CACHED_CONCEPTS) {
        cache.clear();
      }
      cache.put(id, concept);
    }
    return concept;
  }

  @Override
  public void close() {
    concepts.close();
  }
}
