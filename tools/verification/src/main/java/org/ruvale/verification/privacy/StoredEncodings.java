package org.ruvale.verification.privacy;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.io.IOException;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import org.ruvale.cluster.LocalCluster;
import org.ruvale.config.Role;
import org.ruvale.layout.RowIds;
import org.ruvale.linker.OfflineEncodings;
import org.ruvale.shuffler.OfflineLayouts;
import org.ruvale.site.SiteDirectory;
import org.ruvale.verification.NodeConnection;
import org.ruvale.verification.linkage.EncodingTable;

/**
 * The encodings that linkers hold, in the order of the generated records.
 *
 * @param mixIndexes the mix in which each record arrived
 */
record StoredEncodings(EncodingTable table, int[] mixIndexes) {
  /**
   * Reads the linkers' data directories. The shufflers' ledger gives each encoding's row, which
   * only the scoring uses. Rows after the generated files are left out.
   *
   * @param truth the records of the files that each site of the running cluster ingested first
   */
  static StoredEncodings readCluster(LocalCluster cluster, Plaintext truth, int slotCount)
      throws IOException {
    IntArrayList[] recordsBySite = listRecordsByRow(cluster, truth);
    long[] rowIds = readRowIds(cluster);
    var stored =
        new StoredEncodings(
            new EncodingTable(truth.getRecordCount(), slotCount), new int[truth.getRecordCount()]);
    var storedRecords = new BitSet();
    OfflineEncodings.forEachEncoding(
        listDataDirectories(cluster, Role.LINKER),
        (serial, mixIndex, encoding) -> {
          if (serial < rowIds.length) {
            IntArrayList records = recordsBySite[RowIds.getSiteIndex(rowIds[serial])];
            int row = RowIds.getRowIndex(rowIds[serial]);
            if (row < records.size() && records.getInt(row) >= 0) {
              stored.table.putEncoding(records.getInt(row), encoding);
              stored.mixIndexes[records.getInt(row)] = mixIndex;
              storedRecords.set(records.getInt(row));
            }
          }
        });
    if (storedRecords.cardinality() != truth.getRecordCount()) {
      throw new IOException(
          "the linkers hold %d of the %d generated records; check --people and --seed"
              .formatted(storedRecords.cardinality(), truth.getRecordCount()));
    }
    return stored;
  }

  /** Returns, for each site and row, the generated record with its id, or -1. */
  private static IntArrayList[] listRecordsByRow(LocalCluster cluster, Plaintext truth)
      throws IOException {
    List<String> sites = cluster.getNetwork().sites();
    int[] rowCounts = new int[sites.size()];
    var recordsById = new Long2IntOpenHashMap(truth.getRecordCount());
    for (int record = 0; record < truth.getRecordCount(); record++) {
      rowCounts[truth.getSiteIndex(record)]++;
      recordsById.put(truth.getRecordIdHash(record), record);
    }
    var recordsBySite = new IntArrayList[sites.size()];
    for (int site = 0; site < sites.size(); site++) {
      var records = new IntArrayList(rowCounts[site]);
      String replica = cluster.getNetwork().getNodes(Role.SITE, sites.get(site)).getFirst().name();
      SiteDirectory.readRows(
          cluster.getNode(replica).getDirectory().getDataDirectory(),
          rowCounts[site],
          row -> records.add(recordsById.getOrDefault(Plaintext.hashRecordId(row.recordId()), -1)));
      recordsBySite[site] = records;
    }
    return recordsBySite;
  }

  private static long[] readRowIds(LocalCluster cluster) throws IOException {
    try (var connection = new NodeConnection(cluster, Role.SHUFFLER)) {
      return OfflineLayouts.readRowIdsBySerial(
          listDataDirectories(cluster, Role.SHUFFLER), connection.getControl().readState());
    }
  }

  private static List<Path> listDataDirectories(LocalCluster cluster, Role role) {
    return cluster.getNodes(role).stream()
        .map(node -> node.getDirectory().getDataDirectory())
        .toList();
  }
}
