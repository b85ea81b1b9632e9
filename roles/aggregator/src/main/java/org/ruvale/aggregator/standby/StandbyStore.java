package org.ruvale.aggregator.standby;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.function.Predicate;
import org.ruvale.controlclient.ControlClient;
import org.ruvale.controlclient.NetworkState;
import org.ruvale.controlclient.StandbySites;
import org.ruvale.node.Loops;
import org.ruvale.node.NodeContext;
import org.ruvale.query.schema.DataDictionary;
import org.ruvale.sharing.StandbyLayout;
import org.ruvale.storage.FileStore;
import org.ruvale.wire.StandbyState;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps this worker's files equal to the sites' standby registers: it fetches its chunks that are
 * missing or damaged, and deletes those of other homes, and of layouts that no register has.
 */
public final class StandbyStore implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(StandbyStore.class);
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(500);

  /** A chunk takes about 100 MB while it is received, and all sites can send theirs at once. */
  private static final int MAX_FETCH_COUNT =
      Math.clamp(Runtime.getRuntime().maxMemory() >> 30, 2, 8);

  private final Semaphore fetchMemory = new Semaphore(MAX_FETCH_COUNT, true);
  private final NodeContext context;
  private final ControlClient control;
  private final FileStore files;
  private final CodeMatchCache codeMatches = new CodeMatchCache();

  /** The site's current layout first, and then the previous one. */
  private final Map<String, List<SiteShares>> sharesBySite = new ConcurrentHashMap<>();

  private final Set<String> alwaysUsedSites = ConcurrentHashMap.newKeySet();
  private final Map<SiteShares, CompletableFuture<Void>> repairs = new HashMap<>();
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

  /** Returns this worker's rows of each site that has opted in, in the site's current layout. */
  public Map<String, Long> countStoredRows() {
    Map<String, Long> rowCounts = new TreeMap<>();
    sharesBySite.forEach(
        (site, shares) -> rowCounts.put(site, shares.getFirst().countStoredRows()));
    return rowCounts;
  }

  public boolean hasShares(String site) {
    return sharesBySite.containsKey(site);
  }

  /** Returns the sites whose shares queries should use, given which sites are offline. */
  public List<String> listStandbySites(Predicate<String> isOffline) {
    return sharesBySite.keySet().stream()
        .filter(site -> alwaysUsedSites.contains(site) || isOffline.test(site))
        .toList();
  }

  @Override
  public void close() {
    thread.interrupt();
    sharesBySite.values().forEach(shares -> shares.forEach(SiteShares::close));
  }

  DataDictionary getDictionary() {
    return context.network().dictionary().withEventTypes();
  }

  CodeMatchCache getCodeMatches() {
    return codeMatches;
  }

  List<SiteShares> listShares(String site) {
    return sharesBySite.getOrDefault(site, List.of());
  }

  Optional<SiteShares> findShares(String site, String layoutId) {
    return listShares(site).stream().filter(x -> x.getLayout().getId().equals(layoutId)).findAny();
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
      if (standby.getAlwaysUsed()) {
        alwaysUsedSites.add(site);
      } else {
        alwaysUsedSites.remove(site);
      }
      applyLayouts(site, List.of(standby, standby.getPrevious()));
    }
    if (hasUnusedFiles) {
      deleteUnusedFiles();
      hasUnusedFiles = false;
    }
  }

  private void applyLayouts(String site, List<StandbyState> states) throws IOException {
    List<SiteShares> previous = listShares(site);
    Map<SiteShares, Long> watermarks = new LinkedHashMap<>();
    for (StandbyState state : states) {
      var layout = new StandbyLayout(state, context.network().aggregatorOperators());
      if (state.getColumnsCount() > 0
          && layout.getOperators().contains(context.self().organization())) {
        Optional<SiteShares> existing = findShares(site, layout.getId());
        watermarks.put(
            existing.isPresent()
                ? existing.get()
                : new SiteShares(files, new ChunkFetcher(context, site, layout, fetchMemory)),
            state.getDurable().getRowCount());
      }
    }
    watermarks.forEach(SiteShares::setDurableWatermark);
    sharesBySite.compute(
        site, (_, _) -> watermarks.isEmpty() ? null : List.copyOf(watermarks.keySet()));
    for (SiteShares shares : previous) {
      if (!watermarks.containsKey(shares)) {
        repairs.remove(shares);
        shares.close();
        codeMatches.invalidateSite(site);
        hasUnusedFiles = true;
      }
    }
    for (var entry : watermarks.entrySet()) {
      repairShares(site, entry.getKey(), entry.getValue());
    }
  }

  private void repairShares(String site, SiteShares shares, long durableWatermark)
      throws IOException {
    CompletableFuture<Void> previous = repairs.get(shares);
    if (previous != null && !previous.isDone()) {
      return;
    }
    CompletableFuture<Void> repair = shares.storeRows(durableWatermark, false);
    if (repair.state() == Future.State.SUCCESS) {
      lastErrors.remove(site);
      shares.deleteUnusedVersions(durableWatermark);
    }
    repairs.put(
        shares,
        repair.exceptionally(error -> {
          logError(site, error);
          return null;
        }));
  }

  private void deleteUnusedFiles() throws IOException {
    List<String> prefixes =
        sharesBySite.values().stream()
            .flatMap(List::stream)
            .map(SiteShares::getFilePrefix)
            .toList();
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
