package org.ruvale.verification.linkage;

import com.google.crypto.tink.util.SecretBytes;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.ruvale.encoding.Encoder;
import org.ruvale.encoding.EncodingSettings;
import org.ruvale.encoding.NameCounts;
import org.ruvale.verification.linkage.LabelledRecords.Row;

/** Encodings beside the labels of their records. */
public record EncodedRecords(
    EncodingTable table, int[] personIds, short[] siteIndexes, double encoderCoreSeconds) {
  /** Encodes as the sites would if each ingested its records in one batch. */
  public static EncodedRecords encode(
      LabelledRecords records, EncodingSettings settings, SecretBytes linkageKey) {
    int[][] firstRows = computeFirstRows(records);
    NameCounts[] counts = countNames(records, firstRows);
    int recordCount = Arrays.stream(firstRows[records.chunkCount()]).sum();
    var table = new EncodingTable(recordCount, settings.getSlotCount());
    int[] personIds = new int[recordCount];
    short[] siteIndexes = new short[recordCount];
    var encoderNanos = new LongAdder();
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    IntStream.range(0, records.chunkCount())
        .parallel()
        .forEach(chunk -> {
          var encoders = new Encoder[counts.length];
          Arrays.setAll(
              encoders,
              site -> new Encoder(linkageKey, records.sites().get(site), settings, counts[site]));
          byte[] encoding = new byte[settings.getEncodingBytes()];
          int record = Arrays.stream(firstRows[chunk]).sum();
          List<Row> rows = records.chunks().apply(chunk);
          long startNanos = threads.getCurrentThreadCpuTime();
          for (Row row : rows) {
            encoders[row.siteIndex()].encode(row.identity(), encoding, 0);
            table.putEncoding(record, encoding);
            personIds[record] = row.personId();
            siteIndexes[record++] = (short) row.siteIndex();
          }
          encoderNanos.add(threads.getCurrentThreadCpuTime() - startNanos);
        });
    return new EncodedRecords(table, personIds, siteIndexes, encoderNanos.sum() / 1e9);
  }

  /** Returns, for each chunk and site, the site's rows in all earlier chunks. */
  static int[][] computeFirstRows(LabelledRecords records) {
    int[][] firstRows = new int[records.chunkCount() + 1][records.sites().size()];
    IntStream.range(0, records.chunkCount())
        .parallel()
        .forEach(chunk ->
            records.chunks().apply(chunk).forEach(row -> firstRows[chunk + 1][row.siteIndex()]++));
    for (int chunk = 0; chunk < records.chunkCount(); chunk++) {
      for (int site = 0; site < records.sites().size(); site++) {
        firstRows[chunk + 1][site] += firstRows[chunk][site];
      }
    }
    return firstRows;
  }

  static NameCounts[] countNames(LabelledRecords records, int[][] firstRows) {
    long[] horizons =
        Arrays.stream(firstRows[records.chunkCount()]).mapToLong(NameCounts::getHorizon).toArray();
    List<NameCounts.Builder> builders =
        Arrays.stream(horizons).mapToObj(NameCounts::builder).toList();
    int window = 2 * Runtime.getRuntime().availableProcessors();
    for (int start = 0; start < records.chunkCount(); start += window) {
      int[] nextRows = firstRows[start].clone();
      List<List<Row>> chunks =
          IntStream.range(start, Math.min(start + window, records.chunkCount()))
              .parallel()
              .mapToObj(records.chunks())
              .toList();
      IntStream.range(0, horizons.length)
          .parallel()
          .forEach(
              site -> addSample(chunks, site, nextRows[site], horizons[site], builders.get(site)));
    }
    return builders.parallelStream().map(NameCounts.Builder::build).toArray(NameCounts[]::new);
  }

  private static void addSample(
      List<List<Row>> chunks, int site, int firstRow, long horizon, NameCounts.Builder builder) {
    int rowIndex = firstRow;
    for (List<Row> chunk : chunks) {
      for (Row row : chunk) {
        if (row.siteIndex() == site) {
          if (rowIndex < horizon && builder.isSampled(rowIndex)) {
            builder.add(row.identity());
          }
          rowIndex++;
        }
      }
    }
  }
}
