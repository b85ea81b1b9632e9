package org.ruvale.site.standby;

import static org.ruvale.sharing.ColumnSharing.CHUNK_ROWS;

import com.google.protobuf.ByteString;
import io.grpc.Channel;
import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import org.ruvale.config.NodeDescriptor;
import org.ruvale.config.Role;
import org.ruvale.controlclient.ControlClient;
import org.ruvale.controlclient.ControlException;
import org.ruvale.controlclient.NetworkState;
import org.ruvale.controlclient.StandbySites;
import org.ruvale.error.ErrorCode;
import org.ruvale.node.Failpoints;
import org.ruvale.node.NodeContext;
import org.ruvale.sharing.ColumnSharing;
import org.ruvale.sharing.StandbyLayout;
import org.ruvale.site.columns.ColumnStore;
import org.ruvale.site.log.LogFollower;
import org.ruvale.wire.ControlRegister;
import org.ruvale.wire.ControlWatermark;
import org.ruvale.wire.SitePeerServiceGrpc;
import org.ruvale.wire.SiteSettingsRequest;
import org.ruvale.wire.StandbyColumn;
import org.ruvale.wire.StandbyState;
import org.ruvale.wire.StandbyStoreRequest;
import org.ruvale.wire.StandbyStoreServiceGrpc;

/**
 * Keeps the site's standby register: it opts in or out as the settings say, has the workers store
 * each new batch, and then marks the batch as durable, which lets an epoch contain it. Every
 * replica runs this, and each step is idempotent. The replica that started last decides the
 * settings, unless it has no {@code standby_shares}.
 */
public final class StandbyPublisher {
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(3);

  private final NodeContext context;
  private final String site;
  private final StandbySettings settings;
  private final ControlClient control;
  private final LogFollower follower;
  private final Supplier<Map<String, Channel>> peers;
  private @Nullable List<StandbyColumn> appliedColumns;
  private long checkedRowCount;

  /** The site's row count while it keeps the shares of release 0.3.0, and otherwise -1. */
  private long retainedRowCount = -1;

  private volatile boolean started;

  private enum Progress {
    DURABLE,
    PENDING,
    FAILED
  }

  private record Reply(NodeDescriptor worker, Progress progress, String failure) {}

  public StandbyPublisher(
      NodeContext context,
      StandbySettings settings,
      ControlClient control,
      LogFollower follower,
      Supplier<Map<String, Channel>> peers) {
    this.peers = peers;
    this.context = context;
    this.site = context.self().organization();
    this.settings = settings;
    this.control = control;
    this.follower = follower;
  }

  /** Returns whether the settings were applied or refused, so that no upload precedes them. */
  public boolean hasStarted() {
    return started;
  }

  /** Returns the rows whose shares the aggregators have stored, without blocking. */
  public long getDurableRowCount() {
    return control
        .findState()
        .flatMap(state -> StandbySites.findState(state, site))
        .map(state -> state.getDurable().getRowCount())
        .orElse(0L);
  }

  /** Returns the layout that new rows must fit; it has no columns if the site has not opted in. */
  public StandbyLayout getActiveLayout() {
    return new StandbyLayout(
        StandbySites.findState(control.getState(), site)
            .map(state -> settings.addOptionalColumns(state.getColumnsList()))
            .orElse(List.of()));
  }

  /** Waits briefly for new batches and makes them durable. One thread calls this in a loop. */
  public void publishNextBatches() throws IOException, InterruptedException {
    Optional<ColumnStore.Snapshot> snapshot = follower.awaitColumns(0, POLL_INTERVAL);
    if (snapshot.isEmpty()) {
      return;
    }
    applySettings(snapshot.get());
    Optional<NetworkState> state = control.awaitState(this::hasPendingBatches, POLL_INTERVAL);
    if (state.isPresent()) {
      publishWatermark(state.get().getHead(site));
    }
  }

  private boolean hasPendingBatches(NetworkState state) {
    return StandbySites.findState(state, site)
        .filter(
            standby -> standby.getDurable().getBatchCount() < state.getHead(site).getBatchCount())
        .isPresent();
  }

  private void applySettings(ColumnStore.Snapshot snapshot) throws IOException {
    try {
      StandbyLayout layout = settings.createLayout(snapshot);
      if (layout.getColumns().equals(appliedColumns) || snapshot.rowCount() == retainedRowCount) {
        return;
      }
      ControlRegister register = control.readRegister(StandbySites.getRegisterKey(site));
      StandbyState state = StandbySites.parseState(register);
      if (settings.setting() == null && state.getColumnsCount() > 0) {
        started = true;
        checkPeersOptOut();
      }
      // The shares of release 0.3.0 have only normalized codes, and serve until the next batch.
      boolean retainsShares =
          !state.getColumnsList().equals(layout.getColumns())
              && state.getColumnsList().equals(StandbySettings.listColumnsWithoutSpelling(layout))
              && snapshot.rowCount() <= state.getDurable().getRowCount();
      if (!retainsShares && !state.getColumnsList().equals(layout.getColumns())) {
        checkedRowCount = 0;
        checkRows(layout, snapshot);
        state = StandbyState.newBuilder().addAllColumns(layout.getColumns()).build();
      }
      // Without columns the value is empty, which deletes the register and so the shares.
      ByteString value =
          state.toBuilder().setAlwaysUsed(settings.alwaysUsed()).build().toByteString();
      if (!value.equals(register.getValue())) {
        control.writeRegister(register.getKey(), register.getVersion(), value);
      }
      appliedColumns = state.getColumnsList();
      retainedRowCount = retainsShares ? snapshot.rowCount() : -1;
      started = true;
    } catch (IllegalArgumentException e) {
      started = true;
      throw e;
    }
  }

  /** The default settings of a new replica must not remove the shares that the site has chosen. */
  private void checkPeersOptOut() throws IOException {
    for (Map.Entry<String, Channel> peer : peers.get().entrySet()) {
      if (mayOptIn(peer.getValue())) {
        throw new IOException(
            ("The site keeps its standby shares, as %s has standby_shares: true or does not answer."
                    + " Set standby_shares to true or false in this replica's settings")
                .formatted(peer.getKey()));
      }
    }
  }

  private static boolean mayOptIn(Channel peer) {
    try {
      return SitePeerServiceGrpc.newBlockingStub(peer)
          .withDeadlineAfter(CALL_TIMEOUT)
          .getSettings(SiteSettingsRequest.getDefaultInstance())
          .getStandbyShares();
    } catch (StatusRuntimeException e) {
      return true;
    }
  }

  /** Throws if a stored row does not fit {@code layout}. */
  private void checkRows(StandbyLayout layout, ColumnStore.Snapshot snapshot) {
    int chunkCount = ColumnSharing.getChunkCount(snapshot.rowCount());
    for (int index = (int) (checkedRowCount / CHUNK_ROWS); index < chunkCount; index++) {
      int rowCount = ColumnSharing.getRowCount(index, snapshot.rowCount());
      for (StandbyColumn column : layout.getColumns()) {
        if (column.getSlotCount() > 0) {
          snapshot
              .chunks()
              .get(index)
              .forEachCode(
                  column.getName(),
                  rowCount,
                  (_, slot, code) -> CodeLimits.checkCode(column, slot, code));
        }
      }
    }
    checkedRowCount = snapshot.rowCount();
  }

  private void publishWatermark(ControlWatermark head) throws IOException, InterruptedException {
    Optional<ColumnStore.Snapshot> snapshot =
        follower.awaitColumns(head.getRowCount(), POLL_INTERVAL);
    if (snapshot.isEmpty()) {
      return;
    }
    // The new batches can have discarded the earlier rows, which changes the layout.
    applySettings(snapshot.get());
    StandbyLayout layout = getActiveLayout();
    checkRows(layout, snapshot.get());
    storeRows(
        StandbyStoreRequest.newBuilder()
            .setLayoutId(layout.getId())
            .setWatermark(head.getRowCount())
            .build());
    Failpoints.hit("site.standby-stored");
    ControlRegister register = control.readRegister(StandbySites.getRegisterKey(site));
    StandbyState state = StandbySites.parseState(register);
    if (register.getVersion() > 0
        && state.getColumnsList().equals(layout.getColumns())
        && state.getDurable().getBatchCount() < head.getBatchCount()) {
      try {
        control.writeRegister(
            register.getKey(),
            register.getVersion(),
            state.toBuilder().setDurable(head).build().toByteString());
      } catch (ControlException e) {
        // After a conflict, the other replica has written the register.
        if (!e.hasCode(ErrorCode.CONFLICT)) {
          throw e;
        }
      }
    }
  }

  /**
   * Returns once every worker that responds has stored the rows, and at least one of each operator.
   * A worker that was down later copies them from the site or from other workers.
   */
  private void storeRows(StandbyStoreRequest request) throws IOException, InterruptedException {
    // The other replica can replace the layout meanwhile.
    while (getActiveLayout().getId().equals(request.getLayoutId())) {
      List<NodeDescriptor> workers = context.network().getNodes(Role.AGGREGATOR);
      List<Reply> replies =
          workers.stream()
              .gather(
                  Gatherers.mapConcurrent(workers.size(), worker -> callWorker(worker, request)))
              .toList();
      if (Thread.interrupted()) {
        throw new InterruptedException();
      }
      for (String operator : context.network().aggregatorOperators()) {
        List<Reply> own =
            replies.stream()
                .filter(reply -> reply.worker().organization().equals(operator))
                .toList();
        if (own.stream().allMatch(reply -> reply.progress() == Progress.FAILED)) {
          throw new IOException(
              "No worker of %s stores standby shares: %s"
                  .formatted(operator, own.stream().map(Reply::failure).toList()));
        }
      }
      if (replies.stream().noneMatch(reply -> reply.progress() == Progress.PENDING)) {
        return;
      }
    }
    throw new IOException("Another replica has changed the standby settings");
  }

  private Reply callWorker(NodeDescriptor worker, StandbyStoreRequest request) {
    try {
      boolean durable =
          StandbyStoreServiceGrpc.newBlockingStub(context.channels().getChannel(worker))
              .withDeadlineAfter(CALL_TIMEOUT)
              .storeRows(request)
              .getDurable();
      return new Reply(worker, durable ? Progress.DURABLE : Progress.PENDING, "");
    } catch (StatusRuntimeException e) {
      return new Reply(worker, Progress.FAILED, worker.name() + ": " + e.getStatus().getCode());
    }
  }
}
