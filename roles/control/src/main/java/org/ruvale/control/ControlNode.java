package org.ruvale.control;

import com.google.common.base.Ticker;
import com.google.protobuf.ByteString;
import io.grpc.Status;
import java.io.IOException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.ruvale.config.ConfigException;
import org.ruvale.config.NodeDescriptor;
import org.ruvale.config.PrivacyLimits;
import org.ruvale.config.Role;
import org.ruvale.control.raft.RaftMember;
import org.ruvale.control.raft.RaftOptions;
import org.ruvale.control.state.ControlState;
import org.ruvale.controlclient.NetworkOrders;
import org.ruvale.controlclient.Restores;
import org.ruvale.controlclient.WitnessFile;
import org.ruvale.node.Loops;
import org.ruvale.node.NodeContext;
import org.ruvale.node.RoleServer;
import org.ruvale.security.Principal;
import org.ruvale.wire.ControlEmpty;
import org.ruvale.wire.ControlForwardedRequest;
import org.ruvale.wire.ControlLogEntry;
import org.ruvale.wire.ControlRegister;
import org.ruvale.wire.ControlRequest;
import org.ruvale.wire.ControlRequest.OperationCase;
import org.ruvale.wire.ControlWitness;
import org.ruvale.wire.ControlWriteRegisters;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The control role: one member of the replicated log of batches, epochs and budgets. */
public final class ControlNode implements RoleServer {
  private static final Logger LOG = LoggerFactory.getLogger(ControlNode.class);

  private static final Duration EXPIRY_INTERVAL = Duration.ofSeconds(1);

  /** The commands whose effect a wrong clock would change irreversibly. */
  private static final Set<OperationCase> TIMED_COMMANDS =
      Set.of(
          OperationCase.COMMIT_BATCH,
          OperationCase.PUBLISH_EPOCH,
          OperationCase.CREATE_PROJECT,
          OperationCase.RAISE_BUDGET,
          OperationCase.PIN_EPOCH,
          OperationCase.ADVANCE_RESTORE);

  private final NodeContext context;
  private final WatchStreams watches = new WatchStreams();
  private final ControlState state;
  private final RaftMember member;
  private final InstantSource systemClock;
  private final MedianClock clock;
  private final MemberWitness witness;
  private final ScheduledExecutorService expirer =
      Executors.newScheduledThreadPool(
          3, Thread.ofPlatform().daemon().name("control-expiry").factory());

  public ControlNode(NodeContext context) {
    this(context, context.clock());
  }

  ControlNode(NodeContext context, InstantSource systemClock) {
    this.context = context;
    this.systemClock = systemClock;
    clock = new MedianClock(systemClock, Ticker.systemTicker());
    state = new ControlState(context.dataDirectory().resolve("working"), watches::signalChange);
    member =
        new RaftMember(
            RaftOptions.fromContext(context, getSettings()),
            state,
            (peer, request) -> new PeerClient(context, peer).requestReport(request),
            peer -> new PeerClient(context, peer));
    String witnessFile = context.getSettings(MemberWitness.Settings.DEFAULT).witnessFile();
    witness =
        new MemberWitness(
            new WitnessFile(
                context.resolvePath(witnessFile), () -> context.network().caCertificate()),
            state,
            clock,
            this::reportWitness);
  }

  @Override
  public void start() throws IOException {
    witness.loadWitness();
    context.addWarningCheck("witness_failed", witness::isFailing);
    // A halted member still serves, since the restore needs it.
    context.addWarningCheck(
        "control_halted",
        () -> !Restores.getRestore(state.getView().network()).getRollbackWitness().isEmpty());
    var clientService =
        new ControlRpcService(
            member,
            state,
            watches,
            this::createEntry,
            peer -> new PeerClient(context, peer),
            context.metrics(),
            clock);
    context.rpcServer().register(clientService, ControlRpcService.createAccessPolicy());
    context
        .rpcServer()
        .register(
            new PeerService(member, clientService, systemClock), PeerService.createAccessPolicy());
    context.metrics().gauge("ruvale.control.leader", member, self -> self.isLeader() ? 1 : 0);
    watches.start(state, member::isLeader, member::isReady);
    member.start();
    long interval = EXPIRY_INTERVAL.toMillis();
    var _ =
        expirer.scheduleWithFixedDelay(
            Loops.continueOnFailure(this::updateClock), 0, interval, TimeUnit.MILLISECONDS);
    var _ =
        expirer.scheduleWithFixedDelay(
            Loops.continueOnFailure(this::proposeExpiry),
            interval,
            interval,
            TimeUnit.MILLISECONDS);
    var _ =
        expirer.scheduleWithFixedDelay(
            Loops.continueOnFailure(this::recordNetworkOrder),
            0,
            interval / 4,
            TimeUnit.MILLISECONDS);
    var _ =
        expirer.scheduleWithFixedDelay(
            Loops.continueOnFailure(this::renewWitness), 0, interval / 4, TimeUnit.MILLISECONDS);
  }

  @Override
  public boolean isReady() {
    return member.isReady();
  }

  @Override
  public Map<String, Object> getStatusDetails() {
    return member.getStatusDetails();
  }

  @Override
  public void close() {
    expirer.shutdownNow();
    watches.close();
    member.close();
  }

  private ControlSettings getSettings() {
    return context.network().getSettings(Role.CONTROL, ControlSettings.DEFAULT);
  }

  /** Adds the clock and configuration, on which members may differ, to a command. */
  private ControlLogEntry createEntry(Principal caller, ControlRequest request) {
    if (!request.hasReportWitness() && member.isLeader() && witness.hasUnreportedLoss()) {
      throw Status.UNAVAILABLE
          .withDescription("The leader's witness has an entry that its log lacks")
          .asRuntimeException();
    }
    OptionalLong majorityTimeMillis = clock.findMajorityTimeMillis();
    if (majorityTimeMillis.isEmpty() && TIMED_COMMANDS.contains(request.getOperationCase())) {
      throw Status.UNAVAILABLE
          .withDescription("The leader has not read the clocks of a majority of the members yet")
          .asRuntimeException();
    }
    ControlLogEntry.Builder entry =
        ControlLogEntry.newBuilder()
            .setFormatVersion(ControlState.FORMAT_VERSION)
            .setRequest(request)
            .setCallerName(caller.name())
            .setTimeMillis(clock.millis());
    majorityTimeMillis.ifPresent(entry::setMajorityTimeMillis);
    PrivacyLimits privacy = context.network().privacy();
    if (privacy.periodEpsilonCap() != null) {
      entry
          .setPeriodEpsilonCap(privacy.periodEpsilonCap().toString())
          .setPeriodMillis(Duration.ofDays(privacy.periodDays()).toMillis());
    }
    if (request.hasAdvanceRestore() || request.hasExpire()) {
      ControlSettings settings = getSettings();
      entry
          .setEpochRetentionMillis(TimeUnit.SECONDS.toMillis(settings.epochRetentionSeconds()))
          .setMaxRetainedEpochs(settings.maxRetainedEpochs());
      for (NodeDescriptor node : context.network().nodes()) {
        entry.addDescribedNodes(node.name());
        if (node.role() == Role.SITE) {
          entry.putSitesByDescribedReplica(node.name(), node.organization());
        }
      }
    }
    if (request.hasPinEpoch()) {
      entry.setMaxPinDays(getSettings().maxPinDays());
    }
    return entry.build();
  }

  private void updateClock() {
    clock.updateMedian(
        context.network().getNodes(Role.CONTROL).stream()
            .map(NodeDescriptor::name)
            .filter(name -> !name.equals(context.self().name()))
            .<Supplier<OptionalLong>>map(peer -> new PeerClient(context, peer)::readClockMillis)
            .toList());
  }

  private void proposeExpiry() {
    OptionalLong timeMillis = clock.findMajorityTimeMillis();
    if (timeMillis.isEmpty()) {
      return;
    }
    try {
      ControlLogEntry entry =
          createOwnEntry(ControlRequest.newBuilder().setExpire(ControlEmpty.getDefaultInstance()))
              .toBuilder()
              .setTimeMillis(timeMillis.getAsLong())
              .build();
      if (member.isLeader() && state.hasExpiredEntries(entry)) {
        member.submitCommand(entry).orTimeout(5, TimeUnit.SECONDS).join();
      }
    } catch (RuntimeException e) {
      LOG.warn("Cannot expire reservations and epochs: {}", e.toString());
    }
  }

  /** The witness has control's time, so that a member's wrong clock cannot halt the network. */
  private void renewWitness() {
    if ((member.isReady() || member.isLeader()) && clock.findMajorityTimeMillis().isPresent()) {
      witness.renewWitness();
    }
  }

  private void reportWitness(ControlWitness lost) throws IOException {
    ControlLogEntry entry = createOwnEntry(ControlRequest.newBuilder().setReportWitness(lost));
    Optional<String> leader = member.findOtherLeader();
    if (leader.isEmpty()) {
      member.submitCommand(entry).orTimeout(5, TimeUnit.SECONDS).join();
      return;
    }
    new PeerClient(context, leader.get())
        .forwardRequest(
            ControlForwardedRequest.newBuilder()
                .setCallerSubject(context.principal().toSubject().getName())
                .setRequest(entry.getRequest())
                .build());
  }

  private void recordNetworkOrder() {
    try {
      Optional<ControlRegister> update =
          NetworkOrders.findUpdate(context.network(), state.getView().network());
      if (update.isPresent() && member.isLeader()) {
        var write = ControlWriteRegisters.newBuilder().addWrites(update.get());
        member
            .submitCommand(createOwnEntry(ControlRequest.newBuilder().setWriteRegisters(write)))
            .orTimeout(5, TimeUnit.SECONDS)
            .join();
      }
    } catch (ConfigException e) {
      context.reportFatalError(e);
    } catch (RuntimeException e) {
      LOG.warn("Cannot record the order of sites: {}", e.toString());
    }
  }

  private ControlLogEntry createOwnEntry(ControlRequest.Builder request) {
    request.setRequestId(ByteString.copyFromUtf8(UUID.randomUUID().toString()));
    return createEntry(context.principal(), request.build());
  }
}
