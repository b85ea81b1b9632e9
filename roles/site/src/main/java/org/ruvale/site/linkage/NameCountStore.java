package org.ruvale.site.linkage;

import java.io.IOException;
import java.util.List;
import java.util.function.LongFunction;
import org.ruvale.encoding.NameCounts;
import org.ruvale.linkage.EncodingLayout;
import org.ruvale.storage.FileFormat;
import org.ruvale.storage.FileStore;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the name counts of the highest horizon on disk. Counting takes seconds at a large site,
 * which the first batch after a restart would otherwise wait for. The file is only a cache.
 */
public record NameCountStore(FileStore files) {
  private static final Logger LOGGER = LoggerFactory.getLogger(NameCountStore.class);
  private static final FileFormat FORMAT = new FileFormat("name-counts", 2);

  /** Returns the stored counts of {@code horizon}, or else those of {@code countNames}. */
  NameCounts getCounts(long horizon, LongFunction<NameCounts> countNames) {
    String name = "%04d-%019d".formatted(EncodingLayout.VERSION, horizon);
    try {
      if (files.contains(name)) {
        return NameCounts.fromBytes(files.read(name, FORMAT));
      }
    } catch (IOException e) {
      LOGGER.warn("Reading the name counts of horizon {} failed: {}", horizon, e.getMessage());
    }
    NameCounts counts = countNames.apply(horizon);
    try {
      replaceFiles(name, counts);
    } catch (IOException e) {
      LOGGER.warn("Storing the name counts of horizon {} failed: {}", horizon, e.getMessage());
    }
    return counts;
  }

  /** A relink passes through earlier horizons, whose counts no later batch needs. */
  private synchronized void replaceFiles(String name, NameCounts counts) throws IOException {
    List<String> names = files.listNames();
    if (names.stream().allMatch(other -> other.compareTo(name) <= 0)) {
      deleteCounts();
      files.write(name, FORMAT, counts.toBytes());
    }
  }

  synchronized void deleteCounts() throws IOException {
    for (String name : files.listNames()) {
      files.delete(name);
    }
  }
}
