package org.ruvale.readers.omop;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.ruvale.readers.omop.ConceptSet.Item;
import org.ruvale.readers.table.DirectoryTables;

class ConceptSetTest {
  /**
   * Concepts 1 to 63 are a binary tree, and each of 64 to 189 has a relationship to one of them.
   */
  private static final String VOCABULARY =
      """
      CREATE TABLE concept AS SELECT id concept_id, '"name' concept_name, 'V' vocabulary_id,
        'C' || id concept_code FROM range(1, 190) ids(id);
      CREATE TABLE concept_ancestor AS SELECT id >> depth ancestor_concept_id, id descendant_concept_id
        FROM range(1, 64) ids(id), range(6) depths(depth) WHERE id >> depth > 0;
      CREATE TABLE concept_relationship AS SELECT id concept_id_1, id % 63 + 1 concept_id_2,
        if(id % 5 = 0, 'Is a', 'Maps to') relationship_id, if(id % 11 = 0, 'D', NULL) invalid_reason
        FROM range(64, 190) ids(id);
      """;

  @TempDir Path directory;

  private void writeVocabulary(Statement statement) throws SQLException {
    statement.execute(VOCABULARY);
    for (String table : List.of("CONCEPT", "CONCEPT_ANCESTOR", "CONCEPT_RELATIONSHIP")) {
      statement.execute(
          "COPY %s TO '%s/%1$s.csv' (DELIMITER '\t', QUOTE '')".formatted(table, directory));
    }
  }

  private List<Long> expandItems(List<Item> items) throws IOException {
    var tables = new DirectoryTables(directory, "UTF-8", directory);
    return List.copyOf(
        ConceptSetExpander.expandSets(List.of(new ConceptSet("", items)), tables)
            .getFirst()
            .keySet());
  }

  private static String formatSelection(Stream<Item> items) {
    return items
        .map(item -> {
          String roots =
              item.includesDescendants()
                  ? "SELECT descendant_concept_id FROM concept_ancestor WHERE ancestor_concept_id = "
                      + item.conceptId()
                  : "SELECT " + item.conceptId();
          return (" UNION %s UNION SELECT concept_id_1 FROM concept_relationship WHERE %s AND"
                  + " relationship_id = 'Maps to' AND invalid_reason IS NULL AND concept_id_2 IN (%1$s)")
              .formatted(roots, item.includesMapped());
        })
        .collect(joining("", "(SELECT 0 WHERE false", ")"));
  }

  @Test
  void randomSetsEqualSql() throws Exception {
    var random = new SplittableRandom(7);
    try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = connection.createStatement()) {
      writeVocabulary(statement);
      int memberCount = 0;
      for (int trial = 0; trial < 60; trial++) {
        List<Item> items =
            Stream.generate(() ->
                    new Item(
                        random.nextLong(1, 16),
                        random.nextInt(3) == 0,
                        random.nextBoolean(),
                        random.nextBoolean()))
                .limit(random.nextInt(1, 6))
                .toList();
        List<Long> expected = new ArrayList<>();
        try (ResultSet rows =
            statement.executeQuery(
                formatSelection(items.stream().filter(item -> !item.isExcluded()))
                    + " EXCEPT "
                    + formatSelection(items.stream().filter(Item::isExcluded))
                    + " ORDER BY 1")) {
          while (rows.next()) {
            expected.add(rows.getLong(1));
          }
        }
        assertThat(expandItems(items)).as("%s", items).isEqualTo(expected);
        memberCount += expected.size();
      }
      assertThat(memberCount).isGreaterThan(500);
    }
  }

  @Test
  void incompleteVocabularyIsRefused() throws Exception {
    try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = connection.createStatement()) {
      writeVocabulary(statement);
    }
    List<Item> descendants = List.of(new Item(1, false, true, false));

    assertThatThrownBy(() -> expandItems(List.of(new Item(999, true, false, false))))
        .hasMessageContaining("lacks [999]");
    Path ancestors = directory.resolve("CONCEPT_ANCESTOR.csv");
    Files.writeString(ancestors, "ancestor_concept_id,descendant_concept_id\n");
    assertThatThrownBy(() -> expandItems(descendants)).hasMessageContaining("has no rows");
    Files.delete(ancestors);
    assertThatThrownBy(() -> expandItems(descendants))
        .hasMessageContaining("no table concept_ancestor");
    assertThat(expandItems(List.of(new Item(5, false, false, false)))).containsExactly(5L);
  }

  @Test
  void expressionsAndCohortsAreParsed() {
    String expression =
        """
        {"items": [{"concept": {"CONCEPT_ID": 4}, "includeDescendants": true},
                   {"concept": {"CONCEPT_ID": 8}, "isExcluded": true, "includeMapped": true}]}\
        """;
    List<Item> items = List.of(new Item(4, false, true, false), new Item(8, true, false, true));

    assertThat(ConceptSet.parseSets(expression)).containsExactly(new ConceptSet("", items));
    assertThat(
            ConceptSet.parseSets(
                "{\"ConceptSets\": [{\"name\": \"T2DM\", \"expression\": %s}]}"
                    .formatted(expression)))
        .containsExactly(new ConceptSet("T2DM", items));
    assertThatThrownBy(() -> ConceptSet.parseSets(expression.replace("true", "\"yes\"")))
        .hasMessage("includeDescendants of item 1 must be true or false");
    assertThatThrownBy(() -> ConceptSet.parseSets("{}")).hasMessageContaining("\"items\"");
  }
}
