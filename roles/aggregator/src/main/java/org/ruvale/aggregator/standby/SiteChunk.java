package org.ruvale.aggregator.standby;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import java.util.BitSet;
import java.util.List;
import org.ruvale.scheduling.TaskPlacement;
import org.ruvale.sharing.ColumnSharing;
import org.ruvale.wire.AggregatorStandbyHome;
import org.ruvale.wire.ControlWatermark;

/** The first {@code rowCount} rows of a site's chunk, as an epoch has them. */
public record SiteChunk(String site, int chunkIndex, int rowCount) {
  /** Returns the chunks of {@code site} that {@code home} evaluates, in ascending order. */
  public static List<SiteChunk> listChunks(ControlWatermark site, AggregatorStandbyHome home) {
    BitSet tasks = BitSet.valueOf(home.getTasks().toByteArray());
    return ChunkVersion.listVersions(site.getRowCount()).stream()
        .filter(version -> tasks.get(getTask(site.getSite(), version.chunkIndex())))
        .map(version -> new SiteChunk(site.getSite(), version.chunkIndex(), version.rowCount()))
        .toList();
  }

  /** Returns the task whose homes store a chunk. A site's chunks have consecutive tasks. */
  static int getTask(String site, int chunkIndex) {
    long firstTask = Hashing.sha256().hashString(site, UTF_8).asInt();
    return Math.floorMod(firstTask + chunkIndex, TaskPlacement.TASK_COUNT);
  }

  int getWordCount() {
    return ColumnSharing.getWordCount(rowCount);
  }
}
