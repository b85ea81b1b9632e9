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
import org.jspecify.annotations.Nullable;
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
  private @Nullable String appliedLayoutId;
  private long checkedRowCount;

  /** The site's row count while it keeps the shares of release 0.3.0, and otherwise -1. */
  private long retainedRowCount = -1;

  private volatile boolean started;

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

  /**
   * Returns whether the register names no sharing with a row that this replica has erased. Workers
   * delete all other sharings within seconds, or before they are ready.
   */
  public boolean hasOnlyCurrentShares() {
    Optional<ColumnStore.Snapshot> snapshot = follower.awaitColumns(0, Duration.ZERO);
    return snapshot.isPresent()
        && StandbySites.findState(control.getState(), site)
            .map(StandbySites::getServingState)
            .filter(
                state -> state.getColumns(0).getErasedRowCount() < snapshot.get().erasedRowCount())
            .isEmpty();
  }

  /** Returns the layout that new rows must fit; it has no columns if the site has not opted in. */
  public StandbyLayout getActiveLayout() {
    return new StandbyLayout(
        StandbySites.findState(control.getState(), site)
            .map(state -> settings.addOptionalColumns(state.getColumnsList()))
            .orElse(List.of()));
  }

  private StandbyLayout getRegisteredLayout() {
    return createLayout(
        StandbySites.findState(control.getState(), site).orElse(StandbyState.getDefaultInstance()));
  }

  private StandbyLayout createLayout(StandbyState state) {
    return new StandbyLayout(state, context.network().aggregatorOperators());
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
      StandbyLayout layout = settings.createLayout(snapshot, context.network());
      if (layout.getId().equals(appliedLayoutId)
          && (retainedRowCount < 0 || snapshot.rowCount() == retainedRowCount)) {
        return;
      }
      ControlRegister register = control.readRegister(StandbySites.getRegisterKey(site));
      StandbyState state = StandbySites.parseState(register);
      if (settings.setting() == null && state.getColumnsCount() > 0) {
        started = true;
        checkPeersOptOut();
      }
      if (!layout.getColumns().isEmpty() && lacksErasures(snapshot, state)) {
        started = true;
        return;
      }
      StandbyLayout stored = createLayout(state);
      boolean isChanged = !stored.getId().equals(layout.getId());
      // The shares of release 0.3.0 have only normalized codes, and serve until the next batch.
      boolean retainsShares =
          isChanged
              && stored.getOperators().equals(layout.getOperators())
              && stored.getColumns().equals(StandbySettings.listColumnsOfRelease030(layout))
              && snapshot.rowCount() <= state.getDurable().getRowCount();
      if (isChanged && !retainsShares) {
        checkedRowCount = 0;
        checkRows(layout, snapshot);
        state = replaceLayout(state, layout);
      }
      // Without columns the value is empty, which deletes the register and so the shares.
      ByteString value =
          state.toBuilder().setAlwaysUsed(settings.alwaysUsed()).build().toByteString();
      if (!value.equals(register.getValue())) {
        control.writeRegister(register.getKey(), register.getVersion(), value);
      }
      appliedLayoutId = layout.getId();
      retainedRowCount = retainsShares ? snapshot.rowCount() : -1;
      started = true;
    } catch (IllegalArgumentException e) {
      started = true;
      throw e;
    }
  }

  /** A replica that lags behind an erasure must not share the erased values again. */
  private static boolean lacksErasures(ColumnStore.Snapshot snapshot, StandbyState state) {
    return state.getColumnsCount() > 0
        && state.getColumns(0).getDiscardedRowCount() == snapshot.discardedRowCount()
        && state.getColumns(0).getErasedRowCount() > snapshot.erasedRowCount();
  }

  /** Keeps the durable shares in use until those of {@code layout} are durable too. */
  private StandbyState replaceLayout(StandbyState state, StandbyLayout layout) {
    StandbyState serving = StandbySites.getServingState(state);
    if (createLayout(serving).getId().equals(layout.getId())) {
      return serving;
    }
    boolean isUsable =
        !layout.getColumns().isEmpty()
            && serving.getDurable().getRowCount() > 0
            && serving.getColumns(0).getDiscardedRowCount()
                == layout.getColumns().getFirst().getDiscardedRowCount();
    return isUsable
        ? layout.getDefinition().toBuilder().setPrevious(serving).build()
        : layout.getDefinition();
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
    StandbyLayout layout = getRegisteredLayout();
    checkRows(layout, snapshot.get());
    new StandbyUpload(context, layout, () -> getRegisteredLayout().getId().equals(layout.getId()))
        .storeRows(getDurableRowCount(), head.getRowCount());
    Failpoints.hit("site.standby-stored");
    ControlRegister register = control.readRegister(StandbySites.getRegisterKey(site));
    StandbyState state = StandbySites.parseState(register);
    if (register.getVersion() > 0
        && createLayout(state).getId().equals(layout.getId())
        && state.getDurable().getBatchCount() < head.getBatchCount()) {
      try {
        control.writeRegister(
            register.getKey(),
            register.getVersion(),
            state.toBuilder().setDurable(head).clearPrevious().build().toByteString());
      } catch (ControlException e) {
        // After a conflict, the other replica has written the register.
        if (!e.hasCode(ErrorCode.CONFLICT)) {
          throw e;
        }
      }
    }
  }
}
