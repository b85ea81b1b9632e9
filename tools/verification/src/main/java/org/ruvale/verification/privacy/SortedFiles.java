package org.ruvale.verification.privacy;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import com.google.common.hash.Hashing;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.ruvale.security.SecretKeys;
import org.ruvale.shuffler.mix.Mixer;
import org.ruvale.site.SiteSecrets;
import org.ruvale.synthetic.Population;
import org.ruvale.synthetic.SyntheticRecord;

/**
 * What the index of a record's mix discloses if every site sorts its export by one column. Mix i
 * has the i-th fraction of each site's rows. The linker guesses the most frequent value of the mix,
 * which it learns from half of the persons, and is scored on the other half.
 */
final class SortedFiles {
  private final int siteCount;
  private final IntArrayList siteIndexes = new IntArrayList();
  private final LongArrayList recordKeys = new LongArrayList();
  private final BitSet trainingRecords = new BitSet();
  private final Map<SortColumn, List<String>> values = new LinkedHashMap<>();

  /**
   * The percentage of records whose value is guessed.
   *
   * @param topValueGuess without the mix index
   * @param keyedOrder with the rows in the order in which sites store them
   * @param fileOrder the control, with the rows in the order of the files
   */
  record Result(double topValueGuess, double keyedOrder, double fileOrder) {}

  private enum SortColumn {
    FAMILY_NAME,
    BIRTH_YEAR,
    PRINCIPAL_DIAGNOSIS;

    String getValue(SyntheticRecord record) {
      return switch (this) {
        case FAMILY_NAME -> Ascii.toLowerCase(record.identifiers().familyName());
        case BIRTH_YEAR -> Ascii.truncate(record.identifiers().birthDate(), 4, "");
        case PRINCIPAL_DIAGNOSIS -> record.encounter().diagnoses().split("\\|", 2)[0];
      };
    }
  }

  SortedFiles(Population population) {
    siteCount = population.sites().size();
    List<SiteSecrets> secrets =
        population.sites().stream()
            .map(site ->
                SiteSecrets.derive(
                    purpose ->
                        SecretKeys.createKey(Hashing.sha256().hashString(site + purpose, UTF_8)),
                    List.of()))
            .toList();
    Interner<String> distinctValues = Interners.newStrongInterner();
    IntStream.range(0, population.getChunkCount())
        .boxed()
        .gather(
            Gatherers.mapConcurrent(
                Runtime.getRuntime().availableProcessors(), population::generateChunk))
        .flatMap(List::stream)
        .forEachOrdered(record -> {
          trainingRecords.set(siteIndexes.size(), record.truth().personId() % 2 == 0);
          siteIndexes.add(record.siteIndex());
          recordKeys.add(secrets.get(record.siteIndex()).computeRecordKey(record.recordId()));
          for (SortColumn column : SortColumn.values()) {
            values
                .computeIfAbsent(column, _ -> new ArrayList<>())
                .add(distinctValues.intern(column.getValue(record)));
          }
        });
  }

  /** Returns the result for each sort column. */
  Map<String, Result> guessValues() {
    int mixCount = Math.ceilDiv(siteIndexes.size(), Mixer.DEFAULT_MAX_MIX_ROWS);
    int[] keyedMixes = assignMixes(recordKeys.toLongArray(), mixCount);
    var results = new LinkedHashMap<String, Result>();
    values.forEach((column, texts) -> {
      List<String> sortedValues = texts.stream().distinct().sorted().toList();
      long[] ranks =
          texts.parallelStream()
              .mapToLong(text -> Collections.binarySearch(sortedValues, text))
              .toArray();
      int missingRank = sortedValues.indexOf("");
      results.put(
          Ascii.toLowerCase(column.name()),
          new Result(
              scoreGuesses(ranks, missingRank, new int[ranks.length], 1),
              scoreGuesses(ranks, missingRank, keyedMixes, mixCount),
              scoreGuesses(ranks, missingRank, assignMixes(ranks, mixCount), mixCount)));
    });
    return results;
  }

  /** Returns each record's mix if each site's rows are ordered by {@code sortKeys}. */
  private int[] assignMixes(long[] sortKeys, int mixCount) {
    int[] order = IntStream.range(0, sortKeys.length).toArray();
    LongArrays.radixSortIndirect(order, sortKeys, true);
    int[] rowCounts = new int[siteCount];
    siteIndexes.forEach((int site) -> rowCounts[site]++);
    long[] nextRows = new long[siteCount];
    int[] mixes = new int[sortKeys.length];
    for (int record : order) {
      int site = siteIndexes.getInt(record);
      mixes[record] = (int) (nextRows[site]++ * mixCount / rowCounts[site]);
    }
    return mixes;
  }

  private double scoreGuesses(long[] ranks, int missingRank, int[] mixes, int mixCount) {
    var counts = new Long2IntOpenHashMap();
    int[] topCounts = new int[mixCount];
    long[] guesses = new long[mixCount];
    trainingRecords.stream()
        .filter(record -> ranks[record] != missingRank)
        .forEach(record -> {
          int count = counts.addTo(ranks[record] * mixCount + mixes[record], 1) + 1;
          if (count > topCounts[mixes[record]]) {
            topCounts[mixes[record]] = count;
            guesses[mixes[record]] = ranks[record];
          }
        });
    int[] scored =
        IntStream.range(0, ranks.length)
            .filter(record -> !trainingRecords.get(record) && ranks[record] != missingRank)
            .toArray();
    return Recovery.toPercent(
        Arrays.stream(scored).filter(record -> guesses[mixes[record]] == ranks[record]).count(),
        scored.length);
  }
}
