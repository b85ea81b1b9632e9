package org.ruvale.node;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Collections;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.ruvale.config.ConfigException;
import org.ruvale.config.NetworkConfig;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The newest valid version of the network description. */
final class NetworkFile implements Supplier<NetworkConfig> {
  private static final Logger LOG = LoggerFactory.getLogger(NetworkFile.class);

  private final Path file;
  private volatile NetworkConfig current;
  private volatile boolean needsRestart;
  private volatile boolean isRefused;
  private FileTime modifiedTime = FileTime.fromMillis(0);

  NetworkFile(Path file) {
    this.file = file;
    current = NetworkConfig.read(file);
  }

  Path getPath() {
    return file;
  }

  @Override
  public NetworkConfig get() {
    return current;
  }

  /** Returns whether the file has another dictionary or linkage settings than {@link #get}. */
  boolean needsRestart() {
    return needsRestart;
  }

  /** Returns whether the last {@link #reload} kept an earlier version. */
  boolean isRefused() {
    return isRefused;
  }

  /**
   * Adopts a changed file, unless it is invalid or contradicts stored data. The linkage settings
   * and existing column definitions stay those of the start, and do not hold back the rest, such as
   * a revocation.
   */
  void reload(Consumer<NetworkConfig> checkSettings) {
    try {
      FileTime time = Files.getLastModifiedTime(file);
      if (time.equals(modifiedTime)) {
        return;
      }
      modifiedTime = time;
      NetworkConfig stored = NetworkConfig.read(file);
      NetworkConfig next = stored.withDictionaryAndLinkageOf(current);
      if (!next.equals(current)) {
        checkTransition(next);
        checkSettings.accept(next);
        current = next;
        LOG.info("loaded version {} of the network description", next.version());
      }
      needsRestart = !next.equals(stored);
      isRefused = false;
    } catch (IOException | RuntimeException e) {
      isRefused = true;
      LOG.error(
          "keeping version {} of the network description: {}", current.version(), e.getMessage());
    }
  }

  private void checkTransition(NetworkConfig next) {
    int siteCount = current.sites().size();
    if (next.version() <= current.version()) {
      throw new ConfigException("a changed description needs a higher version");
    }
    next.checkRevocationsKept(current);
    if (next.sites().size() < siteCount
        || !next.sites().subList(0, siteCount).equals(current.sites())) {
      throw new ConfigException("sites may only be appended");
    }
    if (Collections.indexOfSubList(next.aggregatorOperators(), current.aggregatorOperators()) != 0
        || !next.getLaterShareIndexes()
            .entrySet()
            .containsAll(current.getLaterShareIndexes().entrySet())) {
      throw new ConfigException(
          "aggregator_operators may only be appended, and keep their share indexes");
    }
  }
}
