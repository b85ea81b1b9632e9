package org.ruvale.verification.oracle;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.ruvale.verification.oracle.ExpectedResult.Table;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Answers queries exactly on pooled plaintext. Add each site's batches in commit order, then the
 * links of the epochs of interest. Queries may run concurrently, but not during an addition.
 */
public final class Oracle implements AutoCloseable {
  private final Database database;
  private final List<String> sites;
  private final Map<String, List<String>> codeLists;
  private final IngestedRows rows;
  private final LinkHistory links;
  private final OccurringCodes codes;
  private boolean recordsAreCurrent;

  /** Creates an empty oracle whose temporary files are below {@code workDirectory}. */
  public Oracle(
      Path workDirectory,
      List<String> sites,
      List<ClinicalColumn> dictionary,
      Map<String, List<String>> codeLists)
      throws IOException {
    this.sites = List.copyOf(sites);
    this.codeLists = codeLists;
    codes = new OccurringCodes(dictionary);
    database = new Database(workDirectory);
    database.executeSql(ExpressionTranslator.MACROS);
    rows = new IngestedRows(database, this.sites, dictionary);
    links = new LinkHistory(database, rows);
  }

  /**
   * Runs each statement on one thread. DuckDB 2.0.0 can fail when it combines the hash tables of
   * several; see journal/bugs/verification/duckdb-parallel-aggregate.md.
   */
  public void limitToOneThread() {
    database.executeSql("SET threads = 1");
  }

  /**
   * Sets the order in which a site has stored its rows, for the batches that are added from now on.
   *
   * @param file CSV with the {@code record_id} of each row, from the site's first, and optionally
   *     {@code has_age}
   */
  public void setRowOrder(String site, Path file) {
    rows.loadRowOrder(site, file);
  }

  /**
   * Appends a .csv or .csv.gz file that the site has committed. Different sites may load
   * concurrently.
   */
  public void addBatch(String site, Path file) {
    rows.loadBatch(site, file);
    links.invalidateRows();
  }

  public synchronized boolean hasEpoch(long epoch) {
    return links.hasEpoch(epoch);
  }

  /**
   * Adds an epoch. Epochs in ascending order take the least space.
   *
   * @throws IllegalStateException if the linked rows are not exactly the live rows of the batches
   */
  public synchronized void addEpoch(EpochLinks epochLinks) throws IOException {
    links.addEpoch(epochLinks);
    recordsAreCurrent = false;
  }

  /** Evaluates a YAML or JSON query that the engine accepts, on the links of {@code epoch}. */
  public ExpectedResult evaluateQuery(String queryText, long epoch) {
    return evaluateQuery(queryText, epoch, "person");
  }

  private ExpectedResult evaluateQuery(String queryText, long epoch, String personExpression) {
    String records = selectRecords(epoch, personExpression);
    return createResult(
        queryText, epoch, listSites(epoch), translator -> listStrata(translator, records));
  }

  /** Evaluates a query on this oracle's persons, for {@link #mergeResults}. */
  public PartialResult evaluatePartition(String queryText, long epoch) {
    String records = selectRecords(epoch, "person");
    PartialResult result = new PartialResult(listSites(epoch), new ArrayList<>());
    createResult(
        queryText,
        epoch,
        result.sites(),
        translator -> {
          result.strataByStatement().add(listStrata(translator, records));
          return result.strataByStatement().getLast();
        });
    return result;
  }

  /** Returns the answer on the disjoint persons of all {@code partitions}. It reads no record. */
  public ExpectedResult mergeResults(String queryText, long epoch, List<PartialResult> partitions) {
    var statements = partitions.stream().map(part -> part.strataByStatement().iterator()).toList();
    return createResult(
        queryText,
        epoch,
        partitions.stream().flatMap(part -> part.sites().stream()).toList(),
        _ -> statements.stream().flatMap(strata -> strata.next().stream()).toList());
  }

  /** Writes the linked records to one Parquet file for each partition of the persons. */
  public void exportRecords(List<Path> partitionFiles) {
    prepareRecords();
    database.exportPartitions("records", "person", partitionFiles);
  }

  /** Writes the first epoch's links as Parquet: site, record_id, row_index and linked. */
  public void exportFirstLinks(Path file) {
    database.executeSql(
        """
        COPY (SELECT c_site AS site, record_id, row_key & 4294967295 AS row_index, person AS linked
              FROM ingested JOIN (%s) USING (row_key) WHERE first_version = 0)
        TO %s (FORMAT parquet)
        """
            .formatted(LinkHistory.formatLinksQuery(), Database.quoteText(file)));
  }

  /**
   * Fills an empty oracle from files of {@link #exportRecords}, whose oracles had {@code epochs}.
   */
  public synchronized void importRecords(List<Path> files, List<Long> epochs) throws IOException {
    for (long epoch : epochs) {
      links.addEpoch(new EpochLinks(epoch, new long[0][]));
    }
    database.executeSql(
        "CREATE TABLE records AS FROM %s ORDER BY person; CHECKPOINT"
            .formatted(Database.formatParquetSource(files)));
    collectCodes();
  }

  private String selectRecords(long epoch, String personExpression) {
    prepareRecords();
    return """
    SELECT * REPLACE (%s AS person) FROM records
    WHERE first_version <= %d AND end_version > %2$d
    """
        .formatted(personExpression, links.getVersion(epoch));
  }

  private List<String> listSites(long epoch) {
    return database.queryRows(
        "SELECT DISTINCT c_site FROM records WHERE first_version <= " + links.getVersion(epoch),
        row -> row.getString(1));
  }

  private ExpectedResult createResult(
      String queryText,
      long epoch,
      List<String> contributingSites,
      Function<QueryTranslator, List<Stratum>> getStrata) {
    JsonNode query = Repeats.expandQuery(Documents.parseQuery(queryText));
    Map<String, JsonNode> measures = new LinkedHashMap<>();
    query.path("measures").forEachEntry((name, x) -> measures.put("/measures/" + name, x));
    query.optional("measure").ifPresent(measure -> measures.put("/cells", measure));
    var tables = new ArrayList<Table>();
    measures.forEach((pointer, measure) -> {
      QueryTranslator translator =
          createTranslator(
              AttritionCheck.applySteps(query, Integer.MAX_VALUE).set("measure", measure));
      NullTimeCheck nullTimes =
          NullTimeCheck.create(
              measure,
              translator.getExpressions(),
              x -> getStrata.apply(translator.withMeasure(x)));
      tables.add(
          new Table(pointer, translator.getMeasure(), getStrata.apply(translator), nullTimes));
    });
    AttritionCheck attrition =
        AttritionCheck.create(query, x -> getStrata.apply(createTranslator(x)));

    ObjectNode cohort = AttritionCheck.applySteps(query, Integer.MAX_VALUE);
    cohort.putObject("measure").put("type", "count");
    DifferenceCheck differences =
        DifferenceCheck.create(
            tables.stream().map(Table::measure).toList(),
            measure -> getStrata.apply(createTranslator(cohort).withMeasure(measure)));
    return new ExpectedResult(query, epoch, contributingSites, tables, attrition, differences);
  }

  private QueryTranslator createTranslator(JsonNode query) {
    return new QueryTranslator(
        query, new ExpressionTranslator(query, codeLists, codes, rows.listColumnNames()));
  }

  private List<Stratum> listStrata(QueryTranslator translator, String records) {
    return database.queryRows(translator.translateQuery(records), translator::readStratum);
  }

  /**
   * Returns what adding up per-site results would give: a person's records at different sites count
   * as different persons. Within a site, records are linked as in {@code epoch}.
   */
  public ExpectedResult evaluateUnlinked(String queryText, long epoch) {
    return evaluateQuery(queryText, epoch, "(person::HUGEINT * 65536 + (row_key >> 32))");
  }

  /** Returns the differences between a released result document and the exact answer. */
  public List<String> findMismatches(String queryText, String resultJson) {
    JsonNode result = Documents.parseResult(resultJson);
    return evaluateQuery(queryText, result.path("epoch").asLong()).findMismatches(result);
  }

  /** Joins rows and links, unless that is done. The first query after an addition does this too. */
  public synchronized void prepareRecords() {
    if (recordsAreCurrent) {
      return;
    }
    database.executeSql(
        """
        CREATE OR REPLACE TABLE records AS
        SELECT * EXCLUDE (record_id, deleted, content_hash, birth_date, file_age, site_key),
               (row_key >> 32 << 32) + row_number() OVER (PARTITION BY row_key >> 32 ORDER BY site_key, row_key) AS tie_key
        FROM ingested JOIN (%s) USING (row_key)
          LEFT JOIN (SELECT row_key, order_key AS site_key FROM row_order) USING (row_key)
        ORDER BY person;
        CREATE OR REPLACE TABLE site_versions AS
        SELECT c_site, min(first_version) AS first_version FROM records GROUP BY c_site;
        CHECKPOINT
        """
            .formatted(LinkHistory.formatLinksQuery()));
    collectCodes();
  }

  private void collectCodes() {
    String cells =
        rows.listCodeColumns().stream()
            .map("SELECT DISTINCT unnest(string_split(\"c_%s\", '|')) FROM records"::formatted)
            .collect(Collectors.joining(" UNION "));
    codes.addCodes(database.queryRows(cells, row -> row.getString(1)));
    recordsAreCurrent = true;
  }

  @Override
  public void close() throws IOException {
    database.close();
  }
}
