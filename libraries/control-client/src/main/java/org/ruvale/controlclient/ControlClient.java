package org.ruvale.controlclient;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Comparators;
import com.google.protobuf.ByteString;
import io.grpc.Channel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.ruvale.config.ConfigException;
import org.ruvale.config.NetworkConfig;
import org.ruvale.config.NodeDescriptor;
import org.ruvale.config.Role;
import org.ruvale.error.ErrorCode;
import org.ruvale.node.Loops;
import org.ruvale.node.NodeContext;
import org.ruvale.rpc.RpcChannels;
import org.ruvale.wire.ControlAcquireLease;
import org.ruvale.wire.ControlBatch;
import org.ruvale.wire.ControlEmpty;
import org.ruvale.wire.ControlEpoch;
import org.ruvale.wire.ControlFindBatch;
import org.ruvale.wire.ControlLease;
import org.ruvale.wire.ControlListBatches;
import org.ruvale.wire.ControlPosition;
import org.ruvale.wire.ControlPublishEpoch;
import org.ruvale.wire.ControlQuery;
import org.ruvale.wire.ControlRegister;
import org.ruvale.wire.ControlRequest;
import org.ruvale.wire.ControlResponse;
import org.ruvale.wire.ControlWriteRegisters;
import tools.jackson.databind.JsonNode;

/**
 * The thread-safe, blocking client of control. It finds the leader, retries for 15 seconds with
 * each command applied at most once, and refuses a history that lacks a position it has seen. Every
 * refusal is a {@link ControlException}. {@link ProjectClient} has the operations on projects.
 */
public final class ControlClient implements AutoCloseable {
  /** The name in a node's data directory. */
  public static final String POSITION_FILE = "control-position";

  private static final Duration TIMEOUT = Duration.ofSeconds(15);

  /** Leaves half a second for a request through a follower, which starts after 2 s. */
  private static final Duration MIN_INTERACTIVE_OUTAGE = Duration.ofMillis(2500);

  private static final Duration FLUSH_INTERVAL = Duration.ofMillis(250);
  private static final int MAX_ORDERED_ATTEMPT_COUNT = 100;
  private static final ControlEmpty EMPTY = ControlEmpty.getDefaultInstance();

  private final PositionStore positions;
  private final long startIndex;
  private final LeaderConnection connection;
  private final StateWatcher watcher;
  private final Cache<EpochNumber, ControlEpoch> epochs =
      CacheBuilder.newBuilder().maximumSize(64).build();
  private final Thread flusher;

  /** Control's majority time minus the monotonic time. */
  private volatile OptionalLong majorityOffsetMillis = OptionalLong.empty();

  /**
   * Creates a client without connecting.
   *
   * @param members the current names of the control nodes
   * @param channels returns the cached channel to a control node
   * @param positionFile stores the highest position seen; null for a short-lived client
   */
  public ControlClient(
      Supplier<List<String>> members,
      Function<String, ? extends Channel> channels,
      @Nullable Path positionFile) {
    positions = new PositionStore(positionFile);
    startIndex = positions.getPosition().getIndex();
    connection = new LeaderConnection(members, channels, positions);
    watcher = new StateWatcher(connection, positions);
    flusher =
        Thread.ofPlatform()
            .daemon()
            .name("control-position")
            .unstarted(Loops.exitOnFailure(() -> positions.flushPositions(FLUSH_INTERVAL)));
    if (positionFile != null) {
      flusher.start();
    }
  }

  /** Creates the client of a node, which stores its log position in the data directory. */
  public static ControlClient create(NodeContext context) {
    ControlClient client =
        create(
            context::network, context.channels(), context.dataDirectory().resolve(POSITION_FILE));
    context.addHealthCheck(
        ErrorCode.CONTROL_HISTORY_LOST.getText(), client.connection::isHistoryLost);
    client.connection.setMaxInteractiveOutage(computeMaxInteractiveOutage(context.network()));
    client.addListener(state -> {
      try {
        NetworkOrders.checkOrder(context.network(), state);
      } catch (ConfigException e) {
        context.reportFatalError(e);
      }
    });
    return client;
  }

  /** Outlasts an election, also where the network has lengthened its timeout. */
  private static Duration computeMaxInteractiveOutage(NetworkConfig network) {
    JsonNode settings = network.settings().get(Role.CONTROL.getLabel());
    long electionMillis = settings == null ? 0 : settings.path("election_timeout_millis").asLong(0);
    return Comparators.max(MIN_INTERACTIVE_OUTAGE, Duration.ofMillis(3 * electionMillis));
  }

  /** Creates a client of the control nodes of {@code network}. */
  public static ControlClient create(
      Supplier<NetworkConfig> network, RpcChannels channels, @Nullable Path positionFile) {
    return new ControlClient(
        () -> network.get().getNodes(Role.CONTROL).stream().map(NodeDescriptor::name).toList(),
        name -> channels.getChannel(network.get().getNode(name)),
        positionFile);
  }

  /** Fails with {@code CONTROL_UNAVAILABLE} if this node is cut off for longer than an election. */
  public void checkReachable() {
    connection.checkReachable();
  }

  /** Returns the highest position of the log that this client has seen. */
  public ControlPosition getPosition() {
    return positions.getPosition();
  }

  /** Returns the index that the position file had before any contact with control, or 0. */
  long getStartIndex() {
    return startIndex;
  }

  /** Returns the watched state without blocking: possibly stale, and empty until first contact. */
  public Optional<NetworkState> findState() {
    return watcher.findState();
  }

  /** Returns the watched state, which may be stale. Blocks only until first contact. */
  public NetworkState getState() {
    return findState().orElseGet(this::readState);
  }

  /** Reads the state linearizably. The watched state is at least as recent afterwards. */
  public NetworkState readState() {
    ControlResponse response = executeRequest(createRequest().setGetState(EMPTY));
    return watcher.offerState(NetworkState.EMPTY.applyUpdate(response.getState()));
  }

  /** Waits for a state that satisfies {@code condition}; empty on timeout or interruption. */
  public Optional<NetworkState> awaitState(Predicate<NetworkState> condition, Duration timeout) {
    return watcher.awaitState(condition, timeout);
  }

  /** Calls {@code listener} with the current state and each later one, on one shared thread. */
  public void addListener(Consumer<NetworkState> listener) {
    watcher.addListener(listener);
  }

  /**
   * Appends {@code batch} to the calling site's log. If its idempotency key is committed already,
   * returns that earlier batch instead, whose digest the caller must compare. Fails with {@code
   * CONFLICT} unless {@code batch.sequence} is the site's batch count.
   */
  public ControlBatch commitBatch(ControlBatch batch) {
    return executeRequest(createRequest().setCommitBatch(batch)).getBatches(0);
  }

  public Optional<ControlBatch> findBatch(String site, String idempotencyKey) {
    var find = ControlFindBatch.newBuilder().setSite(site).setIdempotencyKey(idempotencyKey);
    return executeRequest(createRequest().setFindBatch(find)).getBatchesList().stream().findFirst();
  }

  /** Returns all batches of {@code site} from {@code fromSequence} on, in order. */
  public List<ControlBatch> listBatches(String site, long fromSequence) {
    List<ControlBatch> batches = new ArrayList<>();
    while (true) {
      var list =
          ControlListBatches.newBuilder()
              .setSite(site)
              .setFromSequence(fromSequence + batches.size());
      if (!batches.addAll(executeRequest(createRequest().setListBatches(list)).getBatchesList())) {
        return batches;
      }
    }
  }

  /**
   * Acquires the lease if it is free or expired, or renews it, and returns it either way: the
   * caller leads if it is the holder. A duration of zero releases it.
   */
  public ControlLease acquireLease(Duration duration) {
    var acquire = ControlAcquireLease.newBuilder().setDurationMillis(duration.toMillis());
    ControlResponse response = executeRequest(createRequest().setAcquireLease(acquire));
    if (response.hasMajorityTimeMillis()) {
      majorityOffsetMillis =
          OptionalLong.of(response.getMajorityTimeMillis() - readMonotonicMillis());
    }
    return response.getLease();
  }

  /**
   * Returns a time that the clocks of a majority of control's members have reached, or 0 if no
   * response to {@link #acquireLease} has had one. This node's system clock has no effect on it.
   */
  public long getMajorityTimeMillis() {
    return majorityOffsetMillis.stream()
        .map(offset -> offset + readMonotonicMillis())
        .findAny()
        .orElse(0);
  }

  private static long readMonotonicMillis() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }

  /**
   * Publishes {@code epoch} and applies {@code registerWrites} atomically. Fails with {@code
   * FENCED} for an old {@code leaseToken}, and {@code CONFLICT} unless the number is the next one.
   */
  public ControlEpoch publishEpoch(
      long leaseToken, ControlEpoch epoch, List<ControlRegister> registerWrites) {
    var publish =
        ControlPublishEpoch.newBuilder()
            .setLeaseToken(leaseToken)
            .setEpoch(epoch)
            .addAllRegisterWrites(registerWrites);
    return executeRequest(createRequest().setPublishEpoch(publish)).getEpochs(0);
  }

  /**
   * Returns an epoch, from memory if possible; else {@code EPOCH_EXPIRED} or {@code _UNAVAILABLE}.
   */
  public ControlEpoch getEpoch(EpochNumber number) {
    ControlEpoch epoch =
        findState()
            .map(NetworkState::latestEpoch)
            .filter(latest -> number.value() > 0 && latest.getNumber() == number.value())
            .or(() -> Optional.ofNullable(epochs.getIfPresent(number)))
            .orElseGet(
                () -> executeRequest(createRequest().setGetEpoch(number.value())).getEpochs(0));
    epochs.put(number, epoch);
    return epoch;
  }

  /** Returns the epochs that admission accepts, oldest first, without watermarks and layouts. */
  public List<ControlEpoch> listEpochs() {
    return executeRequest(createRequest().setListEpochs(EMPTY)).getEpochsList();
  }

  /** Reads a register linearizably; an absent one has version 0 and an empty value. */
  public ControlRegister readRegister(String key) {
    return executeRequest(createRequest().setGetRegister(key)).getRegisters(0);
  }

  /** Writes one register; see {@link #writeRegisters}. */
  public ControlRegister writeRegister(String key, long expectedVersion, ByteString value) {
    var write =
        ControlRegister.newBuilder().setKey(key).setVersion(expectedVersion).setValue(value);
    return writeRegisters(0, List.of(write.build())).getFirst();
  }

  /**
   * Writes all registers, or none with {@code CONFLICT} if a version differs from the expected one.
   *
   * @param leaseToken required for {@code linkage/} keys, otherwise ignored
   */
  public List<ControlRegister> writeRegisters(long leaseToken, List<ControlRegister> writes) {
    var write = ControlWriteRegisters.newBuilder().setLeaseToken(leaseToken).addAllWrites(writes);
    return executeRequest(createRequest().setWriteRegisters(write)).getRegistersList();
  }

  /** Reads a query's ledger entry linearizably. */
  public ControlQuery getQuery(QueryId queryId) {
    return executeRequest(createRequest().setGetQuery(queryId.text())).getQueries(0);
  }

  /**
   * Confirms linearizably that {@code queryId} is debited for exactly this plan, epoch and cost;
   * fails with {@code NOT_DEBITED} or {@code NOT_FOUND} otherwise.
   */
  public ControlQuery confirmDebit(
      QueryId queryId, ByteString planDigest, EpochNumber epoch, Budget cost) {
    ControlQuery query = getQuery(queryId);
    if (!QueryStates.isDebited(query)
        || !query.getPlanDigest().equals(planDigest)
        || !EpochNumber.fromQuery(query).equals(epoch)
        || !Budget.fromMessage(query.getCost()).equals(cost)) {
      throw new ControlException(
          ErrorCode.NOT_DEBITED,
          "Query %s has no debit for this plan and cost at epoch %s".formatted(queryId, epoch));
    }
    return query;
  }

  /** Executes any request; the other methods are typed forms of this one. */
  public ControlResponse executeRequest(ControlRequest.Builder request) {
    return connection.executeRequest(request, TIMEOUT);
  }

  /**
   * Executes an administrator's command. If this call fails while the command is still in transit,
   * control drops it once a later command has changed the same project, query or restore.
   */
  public ControlResponse executeOrderedCommand(ControlRequest.Builder request) {
    for (int attempt = 1; ; attempt++) {
      long index = executeRequest(createRequest().setGetPosition(EMPTY)).getPosition().getIndex();
      try {
        return executeRequest(request.setObservedIndex(index));
      } catch (ControlException refusal) {
        if (!refusal.hasCode(ErrorCode.FENCED) || attempt == MAX_ORDERED_ATTEMPT_COUNT) {
          throw refusal;
        }
      }
    }
  }

  @Override
  public void close() {
    watcher.close();
    flusher.interrupt();
    positions.flushPosition();
  }

  private static ControlRequest.Builder createRequest() {
    return ControlRequest.newBuilder();
  }
}
