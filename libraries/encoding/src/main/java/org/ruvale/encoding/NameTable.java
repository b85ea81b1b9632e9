package org.ruvale.encoding;

import com.google.common.base.Suppliers;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import it.unimi.dsi.fastutil.longs.Long2DoubleOpenHashMap;
import java.io.Reader;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.function.Supplier;
import java.util.regex.Pattern;

/** The fraction of a network's population that carries each given and family name. Immutable. */
public final class NameTable {
  private static final List<String> HEADER = List.of("kind", "name", "frequency");
  private static final List<String> KINDS = List.of("given", "family");
  private static final Pattern FREQUENCY =
      Pattern.compile("(\\d{1,15}(\\.\\d*)?|\\.\\d+)([eE]-?\\d{1,2})?");
  private static final Supplier<NameTable> BUILT_IN = Suppliers.memoize(NameTable::loadBuiltIn);

  /** The bits of each frequency, by {@link Feature#toKey key}. */
  private final LongTable frequencyBits;

  private final SpellingCorrector corrector;
  private final HashCode digest;

  private record Row(boolean given, String name, double frequency) {}

  private NameTable(List<Row> rows) {
    double givenTotal = sumFrequencies(rows, true);
    double familyTotal = sumFrequencies(rows, false);
    var frequencies = new Long2DoubleOpenHashMap();
    var spellings = new HashMap<String, Double>();
    Hasher hasher = Hashing.sha256().newHasher();
    for (Row row : rows) {
      hasher
          .putBoolean(row.given())
          .putInt(row.name().length())
          .putUnencodedChars(row.name())
          .putDouble(row.frequency());
      Name name = Name.parse(row.name());
      double frequency = row.frequency() / (row.given() ? givenTotal : familyTotal);
      frequencies.addTo(Feature.NAME.toKey(name.root()), frequency);
      frequencies.addTo(Feature.NAME_SOUND.toKey(name.sound()), frequency);
      frequencies.addTo(Feature.NAME_HEAD.toKey(name.head()), frequency);
      frequencies.addTo(Feature.NAME_TAIL.toKey(name.tail()), frequency);
      if (!name.isMissing()) {
        spellings.merge(name.spelling(), row.given() ? frequency : 0, Double::sum);
      }
    }
    frequencyBits =
        new LongTable(
            frequencies.keySet(), key -> Double.doubleToRawLongBits(frequencies.get(key)));
    corrector = new SpellingCorrector(spellings);
    digest = hasher.hash();
  }

  /** Returns rough frequencies of a few hundred names that are common in many countries. */
  public static NameTable getBuiltIn() {
    return BUILT_IN.get();
  }

  /**
   * Reads CSV with the columns {@code kind} ({@code given} or {@code family}), {@code name} and
   * {@code frequency}. Frequencies of one kind that add up to more than 1 are counts.
   *
   * @throws IllegalArgumentException naming the line of the first invalid row
   */
  public static NameTable parse(Reader reader) {
    var rows = new ArrayList<Row>();
    try {
      for (CsvRecord record : CsvReader.builder().ofCsvRecord(reader)) {
        if (!record.getFields().equals(HEADER)) {
          rows.add(parseRow(record));
        }
      }
    } catch (CsvParseException e) {
      throw new IllegalArgumentException("name table is not valid CSV: " + e.getMessage(), e);
    }
    return new NameTable(rows);
  }

  double getFrequency(long key) {
    return Double.longBitsToDouble(frequencyBits.getValue(key));
  }

  /** Returns the raw bits of the {@link #getFrequency} of each {@link Feature#toKey key}. */
  long[] getFrequencyBits(long[] keys) {
    return frequencyBits.getValues(keys);
  }

  /** Returns a digest of the parsed rows, which line endings and quoting do not change. */
  HashCode getDigest() {
    return digest;
  }

  SpellingCorrector getCorrector() {
    return corrector;
  }

  private static Row parseRow(CsvRecord record) {
    List<String> fields = record.getFields();
    if (fields.size() != HEADER.size()
        || !KINDS.contains(fields.get(0))
        || !FREQUENCY.matcher(fields.get(2)).matches()) {
      throw new IllegalArgumentException(
          "name table line %d: expected kind (given or family), name and a non-negative frequency"
              .formatted(record.getStartingLineNumber()));
    }
    return new Row(fields.get(0).equals("given"), fields.get(1), Double.parseDouble(fields.get(2)));
  }

  private static double sumFrequencies(List<Row> rows, boolean given) {
    return Math.max(
        1, rows.stream().filter(row -> row.given() == given).mapToDouble(Row::frequency).sum());
  }

  private static NameTable loadBuiltIn() {
    var rows = new ArrayList<Row>();
    for (List<String> line : WordLists.readLines("common-names.txt")) {
      for (String name : line.subList(2, line.size())) {
        rows.add(new Row(line.get(0).equals("given"), name, Double.parseDouble(line.get(1))));
      }
    }
    return new NameTable(rows);
  }
}
