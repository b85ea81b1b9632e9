package org.ruvale.shuffler.mix;

import com.google.common.base.Ticker;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Maps;
import com.google.common.util.concurrent.AtomicLongMap;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;
import org.ruvale.config.NetworkConfig;
import org.ruvale.config.NodeDescriptor;
import org.ruvale.config.Role;
import org.ruvale.controlclient.NetworkState;
import org.ruvale.mix.TransportCipher;
import org.ruvale.node.Backoff;
import org.ruvale.shuffler.runtime.HealthMonitor;
import org.ruvale.wire.ControlDeferredRows;
import org.ruvale.wire.ControlRegister;
import org.ruvale.wire.ControlWatermark;
import org.ruvale.wire.SiteCiphertextRun;
import org.ruvale.wire.SiteCollisionCounts;
import org.ruvale.wire.SiteCollisionRequest;
import org.ruvale.wire.SiteEncodingRequest;
import org.ruvale.wire.SiteKeyRing;
import org.ruvale.wire.SiteKeyVersion;
import org.ruvale.wire.SiteLiveRowRequest;
import org.ruvale.wire.SiteServiceGrpc;
import org.ruvale.wire.SiteServiceGrpc.SiteServiceBlockingStub;
import org.ruvale.wire.SiteUploadRequest;

/** Pulls encodings from any live replica of a site, and tracks which sites are available. */
public final class SiteClient implements EncodingSource {
  private static final String KEY_RING_REGISTER = "sites/keys";
  private static final Duration PULL_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration RETRY_PERIOD = Duration.ofSeconds(2);
  private static final Backoff BACKOFF = new Backoff(Duration.ofMillis(50), Duration.ofMillis(200));
  private static final Duration EXCLUSION_PERIOD = Duration.ofSeconds(5);

  private final Supplier<NetworkConfig> network;
  private final Supplier<NetworkState> state;
  private final HealthMonitor health;
  private final Ticker ticker;
  private final Map<String, Long> excludedUntilNanos = new ConcurrentHashMap<>();
  private final AtomicLongMap<String> pendingRowCounts = AtomicLongMap.create();

  public SiteClient(
      Supplier<NetworkConfig> network,
      Supplier<NetworkState> state,
      HealthMonitor health,
      Ticker ticker) {
    this.network = network;
    this.state = state;
    this.health = health;
    this.ticker = ticker;
  }

  /** Returns whether a site has a live replica, and has not just failed a pull. */
  public boolean isAvailable(String site) {
    long now = ticker.read();
    return isLive(site) && now - excludedUntilNanos.getOrDefault(site, now) >= 0;
  }

  /** Returns whether a site has a live replica. */
  public boolean isLive(String site) {
    return !listLiveReplicas(site).isEmpty();
  }

  /**
   * Returns whether a live replica of {@code site} says that it is reading or committing a file.
   */
  public boolean hasUpload(String site) {
    return listLiveReplicas(site).stream().anyMatch(this::hasUploadOnReplica);
  }

  private boolean hasUploadOnReplica(String replica) {
    try {
      return SiteServiceGrpc.newBlockingStub(health.getChannel(replica))
              .withDeadlineAfter(RETRY_PERIOD)
              .countUploads(SiteUploadRequest.getDefaultInstance())
              .getUploadCount()
          > 0;
    } catch (StatusRuntimeException e) {
      return false;
    }
  }

  /** Returns the newest key version, or 0 if no site has made a key yet. */
  public int getNewestKeyVersion() {
    return readKeyRing().getVersionsCount();
  }

  /** Returns whether sites that accept the newest key version also accept {@code keyVersion}. */
  public boolean hasNewestEncoder(int keyVersion) {
    List<SiteKeyVersion> versions = readKeyRing().getVersionsList();
    return keyVersion > 0
        && keyVersion <= versions.size()
        && versions.get(keyVersion - 1).getEncoderId().equals(versions.getLast().getEncoderId());
  }

  @Override
  public Map<String, ByteString> getWrappedKeys(int keyVersion) {
    List<String> linkerOperators =
        network.get().getNodes(Role.LINKER).stream().map(NodeDescriptor::organization).toList();
    return Maps.filterKeys(
        readKeyRing().getVersions(keyVersion - 1).getWrappedTransportKeysMap(),
        linkerOperators::contains);
  }

  @Override
  public List<SiteCiphertextRun> pullRows(int siteIndex, SiteEncodingRequest request)
      throws SiteUnavailableException, InterruptedException {
    long rowCount = request.getEndRow() - request.getFirstRow();
    return callSite(siteIndex, rowCount, stub -> pullRuns(stub, request));
  }

  @Override
  public SiteCollisionCounts countCollisions(int siteIndex, SiteCollisionRequest request)
      throws SiteUnavailableException, InterruptedException {
    String site = network.get().sites().get(siteIndex);
    // A site that refuses pulls under an old key version still counts its collisions.
    if (!isLive(site)) {
      throw new SiteUnavailableException(site, "it is down");
    }
    return callSite(siteIndex, 0, stub -> stub.countCollisions(request));
  }

  /** Asks a site for the digest of the live rows that an epoch with {@code watermark} must have. */
  public long computeLiveRowDigest(ControlWatermark watermark)
      throws SiteUnavailableException, InterruptedException {
    var request = SiteLiveRowRequest.newBuilder().setEndRow(watermark.getRowCount());
    for (ControlDeferredRows rows : watermark.getDeferredList()) {
      request.addExcludedRowsBuilder().setFirstRow(rows.getFirstRow()).setEndRow(rows.getEndRow());
    }
    return callSite(
            network.get().sites().indexOf(watermark.getSite()),
            0,
            stub -> stub.computeLiveRowDigest(request.build()))
        .getDigest();
  }

  /** Calls one replica after another; {@code rowCount} is the rows that the call encodes. */
  private <T> T callSite(int siteIndex, long rowCount, Function<SiteServiceBlockingStub, T> call)
      throws SiteUnavailableException, InterruptedException {
    String site = network.get().sites().get(siteIndex);
    long deadlineNanos = ticker.read() + RETRY_PERIOD.toNanos();
    String failure = "no replica is live";
    int retryCount = 0;
    do {
      for (String replica : orderReplicasByLoad(site)) {
        pendingRowCounts.addAndGet(replica, rowCount);
        try {
          return health.callWhileLive(
              Set.of(replica),
              () ->
                  call.apply(
                      SiteServiceGrpc.newBlockingStub(health.getChannel(replica))
                          .withDeadlineAfter(PULL_TIMEOUT)));
        } catch (StatusRuntimeException e) {
          failure = replica + ": " + e.getMessage();
        } finally {
          pendingRowCounts.addAndGet(replica, -rowCount);
        }
      }
      BACKOFF.sleepBeforeRetry(retryCount++);
    } while (ticker.read() - deadlineNanos < 0 && wasRecentlyLive(site));
    excludedUntilNanos.put(site, ticker.read() + EXCLUSION_PERIOD.toNanos());
    throw new SiteUnavailableException(site, failure);
  }

  private static List<SiteCiphertextRun> pullRuns(
      SiteServiceBlockingStub stub, SiteEncodingRequest request) {
    List<SiteCiphertextRun> runs = ImmutableList.copyOf(stub.pullEncodings(request));
    long nextRow = request.getFirstRow();
    boolean wellFormed = true;
    for (SiteCiphertextRun run : runs) {
      int rowCount = run.getRowCount();
      wellFormed &=
          run.getFirstRow() == nextRow
              && run.getRecordTokens().size() == rowCount * TransportCipher.RECORD_TOKEN_BYTES
              && run.getCiphertexts().size() == rowCount * run.getCiphertextSize();
      nextRow += rowCount;
    }
    if (!wellFormed || nextRow != request.getEndRow()) {
      throw Status.DATA_LOSS.withDescription("malformed ciphertext runs").asRuntimeException();
    }
    return runs;
  }

  private boolean wasRecentlyLive(String site) {
    return network.get().getNodes(Role.SITE, site).stream()
        .anyMatch(replica -> health.getDowntime(replica.name()).compareTo(RETRY_PERIOD) < 0);
  }

  /**
   * Puts the replica with the fewest pending rows first, so that a faster one gets more pulls.
   * Equally loaded replicas keep a fixed order, so a lone pull goes to the first.
   */
  private List<String> orderReplicasByLoad(String site) {
    Map<String, Long> loads = Maps.toMap(listLiveReplicas(site), pendingRowCounts::get);
    return loads.entrySet().stream()
        .sorted(Map.Entry.comparingByValue())
        .map(Map.Entry::getKey)
        .toList();
  }

  private List<String> listLiveReplicas(String site) {
    return health.filterLiveNodes(
        network.get().getNodes(Role.SITE, site).stream().map(NodeDescriptor::name).toList());
  }

  private SiteKeyRing readKeyRing() {
    try {
      return SiteKeyRing.parseFrom(
          state
              .get()
              .findRegister(KEY_RING_REGISTER)
              .map(ControlRegister::getValue)
              .orElse(ByteString.EMPTY));
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("Malformed register " + KEY_RING_REGISTER, e);
    }
  }
}
