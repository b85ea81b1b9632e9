package org.ruvale.aggregator.standby;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import org.ruvale.controlclient.ControlClient;
import org.ruvale.controlclient.NetworkState;
import org.ruvale.controlclient.StandbySites;
import org.ruvale.node.Loops;
import org.ruvale.node.NodeContext;
import org.ruvale.sharing.StandbyLayout;
import org.ruvale.storage.FileStore;
import org.ruvale.wire.StandbyColumn;
import org.ruvale.wire.StandbyState;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps this worker's files equal to the sites' standby registers: it fetches the chunks that are
 * missing or damaged, and deletes those of a site that has opted out or has changed its layout.
 */
public final class StandbyStore implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(StandbyStore.class);
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(500);

  private final NodeContext context;
  private final ControlClient control;
  private final FileStore files;
  private final CodeMatchCache codeMatches = new CodeMatchCache();
  private final Map<String, SiteShares> sharesBySite = new ConcurrentHashMap<>();
  private final Map<String, CompletableFuture<Void>> repairs = new HashMap<>();
  private final Map<String, String> lastErrors = new ConcurrentHashMap<>();
  private final Thread thread =
      Thread.ofPlatform()
          .name("standby-store")
          .daemon()
          .unstarted(Loops.exitOnFailure(this::followRegisters));
  private boolean hasUnusedFiles = true;
  private volatile boolean caughtUp;

  public StandbyStore(NodeContext context, ControlClient control) {
    this.context = context;
    this.control = control;
    try {
      files = FileStore.open(context.dataDirectory().resolve("standby"));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public void start() {
    thread.start();
  }

  /** Returns whether this worker has tried once to fetch every durable chunk that it lacked. */
  public boolean hasCaughtUp() {
    return caughtUp;
  }

  /** Returns the stored rows of each site that has opted in. */
  public Map<String, Long> countStoredRows() {
    Map<String, Long> rowCounts = new TreeMap<>();
    sharesBySite.forEach((site, shares) -> rowCounts.put(site, shares.countStoredRows()));
    return rowCounts;
  }

  @Override
  public void close() {
    thread.interrupt();
    sharesBySite.values().forEach(SiteShares::close);
  }

  CodeMatchCache getCodeMatches() {
    return codeMatches;
  }

  Optional<SiteShares> findShares(String site) {
    return Optional.ofNullable(sharesBySite.get(site));
  }

  Optional<SiteShares> findShares(String site, String layoutId) {
    return findShares(site).filter(shares -> shares.getLayout().getId().equals(layoutId));
  }

  boolean isAlwaysUsed(String site) {
    return StandbySites.findState(control.getState(), site)
        .filter(StandbyState::getAlwaysUsed)
        .isPresent();
  }

  private void followRegisters() {
    while (!Thread.currentThread().isInterrupted()) {
      try {
        // A lagging control node must not make a restarted worker delete files.
        applyState(caughtUp ? control.getState() : control.readState());
        if (!caughtUp) {
          repairs.values().forEach(CompletableFuture::join);
          caughtUp = true;
        }
        lastErrors.remove("");
      } catch (IOException | RuntimeException e) {
        logError("", e);
      }
      try {
        Thread.sleep(CHECK_INTERVAL);
      } catch (InterruptedException e) {
        return;
      }
    }
  }

  private void applyState(NetworkState state) throws IOException {
    for (String site : context.network().sites()) {
      StandbyState standby =
          StandbySites.findState(state, site).orElse(StandbyState.getDefaultInstance());
      applyColumns(site, standby.getColumnsList());
      SiteShares shares = sharesBySite.get(site);
      if (shares != null) {
        repairShares(site, shares, standby.getDurable().getRowCount());
      }
    }
    if (hasUnusedFiles) {
      deleteUnusedFiles();
      hasUnusedFiles = false;
    }
  }

  private void applyColumns(String site, List<StandbyColumn> columns) throws IOException {
    SiteShares shares = sharesBySite.get(site);
    if (shares != null && !shares.getLayout().getColumns().equals(columns)) {
      sharesBySite.remove(site);
      repairs.remove(site);
      shares.close();
      codeMatches.invalidateSite(site);
      hasUnusedFiles = true;
    }
    if (!columns.isEmpty() && !sharesBySite.containsKey(site)) {
      var fetcher = new ChunkFetcher(context, site, new StandbyLayout(columns));
      sharesBySite.put(site, new SiteShares(files, fetcher));
    }
  }

  private void repairShares(String site, SiteShares shares, long durableWatermark)
      throws IOException {
    CompletableFuture<Void> previous = repairs.get(site);
    if (previous != null && !previous.isDone()) {
      return;
    }
    CompletableFuture<Void> repair = shares.storeRows(durableWatermark);
    if (repair.state() == Future.State.SUCCESS) {
      lastErrors.remove(site);
      shares.deleteSupersededVersions(durableWatermark);
    }
    repairs.put(
        site,
        repair.exceptionally(error -> {
          logError(site, error);
          return null;
        }));
  }

  private void deleteUnusedFiles() throws IOException {
    List<String> prefixes = sharesBySite.values().stream().map(SiteShares::getFilePrefix).toList();
    for (String name : files.listNames()) {
      if (prefixes.stream().noneMatch(name::startsWith)) {
        files.delete(name);
      }
    }
  }

  private void logError(String subject, Throwable error) {
    if (!error.toString().equals(lastErrors.put(subject, error.toString()))) {
      LOGGER.warn("cannot update the standby shares, and will retry: {}", error.toString());
    }
  }
}
