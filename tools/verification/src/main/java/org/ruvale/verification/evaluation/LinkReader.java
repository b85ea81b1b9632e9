package org.ruvale.verification.evaluation;

import com.google.common.collect.ImmutableMultiset;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.NamedCsvRecord;
import de.siegmar.fastcsv.writer.CsvWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.ObjIntConsumer;
import java.util.stream.Stream;
import org.ruvale.cluster.LocalCluster;
import org.ruvale.cluster.NodeProcess;
import org.ruvale.config.NetworkConfig;
import org.ruvale.config.Role;
import org.ruvale.controlclient.ControlClient;
import org.ruvale.controlclient.EpochNumber;
import org.ruvale.controlclient.NetworkState;
import org.ruvale.layout.Bucket;
import org.ruvale.layout.Layout;
import org.ruvale.layout.LayoutReader;
import org.ruvale.layout.MaskedSegment;
import org.ruvale.layout.RowIds;
import org.ruvale.layout.ShufflerFileClient;
import org.ruvale.security.OrganizationKeys;
import org.ruvale.site.SiteDirectory;
import org.ruvale.site.SiteDirectory.StoredRow;
import org.ruvale.site.SiteSecrets;
import org.ruvale.verification.NodeConnection;
import org.ruvale.verification.oracle.EpochLinks;
import org.ruvale.wire.ControlDeferredRows;
import org.ruvale.wire.ControlEpoch;

/**
 * Reads a running cluster's links. Layouts come from the shufflers, with the certificate of an
 * aggregator in the cluster's directory; record ids come from the sites' data directories.
 */
public final class LinkReader implements AutoCloseable {
  private final LocalCluster cluster;
  private final NodeConnection connection;
  private final ControlClient control;
  private final LayoutReader layouts;

  /** Receives one live record with its person. */
  public interface LinkConsumer {
    void acceptLink(String site, String recordId, long personId);
  }

  /** An epoch with its layout. Snapshots share their segments, so they are cheap to keep. */
  public record Snapshot(List<String> sites, ControlEpoch epoch, Layout layout) {
    /** Returns each row's person; fails if a row is in two persons or above its watermark. */
    public EpochLinks expandLinks() {
      return expandLinks(sites);
    }

    /** Like {@link #expandLinks()}, as if only {@code selectedSites} had rows. */
    public EpochLinks expandLinks(List<String> selectedSites) {
      long[][] personIds = new long[sites.size()][0];
      boolean[] isSelected = new boolean[sites.size()];
      for (String name : selectedSites) {
        int site = sites.indexOf(name);
        isSelected[site] = true;
        personIds[site] =
            new long[Math.toIntExact(NetworkState.getWatermark(epoch, name).getRowCount())];
        Arrays.fill(personIds[site], EpochLinks.NO_PERSON);
      }
      for (MaskedSegment segment : layout.segments()) {
        segment
            .segment()
            .buckets()
            .forEach(bucket -> addLinks(segment, bucket, isSelected, personIds));
      }
      EpochLinks links = new EpochLinks(epoch.getNumber(), personIds);
      for (String name : selectedSites) {
        for (ControlDeferredRows rows : NetworkState.getWatermark(epoch, name).getDeferredList()) {
          links = links.withDeferredRows(sites.indexOf(name), rows.getFirstRow(), rows.getEndRow());
        }
      }
      return links;
    }

    private void addLinks(
        MaskedSegment segment, Bucket bucket, boolean[] isSelected, long[][] personIds) {
      short[] siteIndexes = bucket.siteIndexes();
      for (int element = 0; element < siteIndexes.length; element++) {
        int site = siteIndexes[element];
        if (site >= 0
            && isSelected[site]
            && segment.isLive(bucket, element % bucket.getPersonCount())) {
          int row = bucket.rowIndexes()[element];
          if (row >= personIds[site].length || personIds[site][row] != EpochLinks.NO_PERSON) {
            throw new IllegalStateException(
                "epoch %d: row %d of %s is above the watermark or in two persons"
                    .formatted(epoch.getNumber(), row, sites.get(site)));
          }
          personIds[site][row] = bucket.personIds()[element % bucket.getPersonCount()];
        }
      }
    }
  }

  public LinkReader(LocalCluster cluster) {
    this.cluster = cluster;
    NetworkConfig network = cluster.getNetwork();
    connection = new NodeConnection(cluster, Role.AGGREGATOR);
    control = connection.getControl();
    layouts =
        new LayoutReader(
            new ShufflerFileClient(() ->
                network.getNodes(Role.SHUFFLER).stream()
                    .map(connection.getChannels()::getChannel)
                    .toList()));
  }

  public long readLatestEpoch() throws IOException {
    long epoch = control.readState().latestEpoch().getNumber();
    if (epoch == 0) {
      throw new IOException("the cluster has published no epoch; ingest a batch first");
    }
    return epoch;
  }

  /** Returns the row count of each site that has rows in the latest epoch. */
  public Map<String, Long> readRowCounts() throws IOException {
    ControlEpoch epoch = control.readState().latestEpoch();
    return Maps.filterValues(
        Maps.toMap(
            cluster.getNetwork().sites(),
            site -> NetworkState.getWatermark(epoch, site).getRowCount()),
        rowCount -> rowCount > 0);
  }

  /** Reads an epoch that is still inside the retention window. */
  public Snapshot readSnapshot(long epochNumber) throws IOException {
    ControlEpoch epoch = control.getEpoch(new EpochNumber(epochNumber));
    return new Snapshot(cluster.getNetwork().sites(), epoch, layouts.readLayout(epoch));
  }

  public EpochLinks readLinks(long epochNumber) throws IOException {
    return readSnapshot(epochNumber).expandLinks();
  }

  /** Passes every live record of an epoch, by site. Each person's are in the order of its slots. */
  public void exportLinks(long epochNumber, LinkConsumer consumer) throws IOException {
    Snapshot snapshot = readSnapshot(epochNumber);
    long[][] personIds = snapshot.expandLinks().personIds();
    for (int site = 0; site < personIds.length; site++) {
      String name = cluster.getNetwork().sites().get(site);
      String[] recordIds = new String[personIds[site].length];
      readRows(name, recordIds.length, (stored, row) -> recordIds[row] = stored.recordId());
      int siteIndex = site;
      for (MaskedSegment segment : snapshot.layout().segments()) {
        segment.forEachPerson((personId, rowIds) ->
            Arrays.stream(rowIds)
                .filter(rowId -> RowIds.getSiteIndex(rowId) == siteIndex)
                .forEach(rowId ->
                    consumer.acceptLink(name, recordIds[RowIds.getRowIndex(rowId)], personId)));
      }
    }
  }

  /** Returns the file of {@link #writeRowOrder} for a site. */
  public static Path getRowOrderFile(Path directory, String site) {
    return directory.resolve("row-order").resolve(site + ".csv");
  }

  /**
   * Writes the {@code record_id}, {@code has_age} and {@code order_key} of each published row of a
   * site, which an oracle needs. A correction of an age also has the first row of its batch.
   */
  public Path writeRowOrder(Path directory, String site) throws IOException {
    Path file = getRowOrderFile(directory, site);
    Files.createDirectories(file.getParent());
    long rowCount = readRowCount(site);
    SiteSecrets secrets =
        SiteSecrets.derive(
            OrganizationKeys.read(cluster.getOrganizationKeyFile(site))::deriveKey, List.of());
    try (CsvWriter output = CsvWriter.builder().build(file)) {
      output.writeRecord("record_id", "has_age", "correcting_batch_row", "order_key");
      readRows(
          site,
          rowCount,
          (stored, _) ->
              output.writeRecord(
                  stored.recordId(),
                  stored.hasAge() ? "1" : "0",
                  stored.isAgeCorrection() ? Long.toString(stored.batchFirstRow()) : "",
                  Integer.toString(secrets.computeOrderKey(stored.recordId()))));
    }
    return file;
  }

  /**
   * Returns the age corrections in the file of {@link #writeRowOrder}, by their batch's first row.
   */
  public static Multiset<Long> countAgeCorrections(Path directory, String site) {
    Path file = getRowOrderFile(directory, site);
    if (Files.notExists(file)) {
      return ImmutableMultiset.of();
    }
    try (CsvReader<NamedCsvRecord> reader = CsvReader.builder().ofNamedCsvRecord(file)) {
      return reader.stream()
          .flatMap(row -> row.findField("correcting_batch_row").stream())
          .filter(cell -> !cell.isEmpty())
          .map(Long::valueOf)
          .collect(ImmutableMultiset.toImmutableMultiset());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns whether a replica of {@code site} has its data on this machine. */
  public boolean hasLocalReplica(String site) {
    return cluster.getNodes(Role.SITE).stream()
        .filter(replica -> replica.getDescriptor().organization().equals(site))
        .anyMatch(replica -> Files.exists(replica.getDirectory().getDataDirectory()));
  }

  /** Writes a site's row order, or validates the copy that another machine has exported. */
  public Path prepareRowOrder(Path directory, String site) throws IOException {
    if (hasLocalReplica(site)) {
      return writeRowOrder(directory, site);
    }
    Path file = getRowOrderFile(directory, site);
    long rowCount = readRowCount(site);
    try (Stream<String> lines = Files.exists(file) ? Files.lines(file) : Stream.empty()) {
      if (lines.count() <= rowCount) {
        throw new IOException(
            "%s lacks some of the %d rows of %s; run 'ruvale evaluate export-row-order' on a replica's machine, and copy the file"
                .formatted(file, rowCount, site));
      }
    }
    return file;
  }

  private long readRowCount(String site) {
    return NetworkState.getWatermark(control.readState().latestEpoch(), site).getRowCount();
  }

  @Override
  public void close() {
    connection.close();
  }

  private void readRows(String site, long rowCount, ObjIntConsumer<StoredRow> consumer)
      throws IOException {
    IOException failure = new IOException("no replica's data directory has all rows of " + site);
    int[] exportedCount = {0};
    for (NodeProcess replica : cluster.getNodes(Role.SITE)) {
      if (!replica.getDescriptor().organization().equals(site)) {
        continue;
      }
      int[] rowIndex = {0};
      try {
        SiteDirectory.readRows(
            replica.getDirectory().getDataDirectory(),
            rowCount,
            stored -> {
              // After a read error, the next replica skips the rows that are already exported.
              int row = rowIndex[0]++;
              if (row == exportedCount[0]) {
                exportedCount[0]++;
                consumer.accept(stored, row);
              }
            });
        return;
      } catch (IOException e) {
        failure.addSuppressed(e);
      }
    }
    throw failure;
  }
}
