package org.ruvale.aggregator;

import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.ruvale.controlclient.ControlClient;
import org.ruvale.controlclient.ControlException;
import org.ruvale.controlclient.NetworkOrders;
import org.ruvale.controlclient.NetworkState;
import org.ruvale.engine.NoiseKeySource;
import org.ruvale.mpc.party.PairKeys;
import org.ruvale.node.Loops;
import org.ruvale.node.NodeContext;
import org.ruvale.transport.SessionFailure;
import org.ruvale.wire.AggregatorNoiseKeys;
import org.ruvale.wire.ControlRegister;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a {@link NoiseKeyStore} and its register in control up to date with each other. */
final class NoiseKeyExchange implements NoiseKeySource, AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(NoiseKeyExchange.class);
  private static final String REGISTER_KEY = "aggregators/noise-keys";
  private static final long INTERVAL_MILLIS = 250;

  private final String workerName;
  private final ControlClient control;
  private final NoiseKeyStore store;
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(Thread.ofVirtual().factory());

  NoiseKeyExchange(NodeContext context, ControlClient control) {
    this.control = control;
    workerName = context.self().name();
    store =
        new NoiseKeyStore(
            context.self().organization(),
            context.keys(),
            context::network,
            context.dataDirectory());
  }

  void start() {
    var _ =
        timer.scheduleWithFixedDelay(
            Loops.continueOnFailure(() -> control.findState().ifPresent(this::updateRegister)),
            0,
            INTERVAL_MILLIS,
            TimeUnit.MILLISECONDS);
  }

  boolean hasKeys() {
    return store.findKeys().isPresent();
  }

  @Override
  public PairKeys getKeys() {
    return store
        .findKeys()
        .orElseThrow(() -> SessionFailure.forWorker(workerName, "has not received its noise keys"));
  }

  @Override
  public void close() {
    timer.shutdownNow();
  }

  private void updateRegister(NetworkState state) {
    AggregatorNoiseKeys current = state.parseRegister(REGISTER_KEY, AggregatorNoiseKeys.parser());
    AggregatorNoiseKeys next = store.exchangeKeys(current, NetworkOrders.getOrder(state));
    if (next.getKeysCount() > current.getKeysCount()) {
      long version = state.findRegister(REGISTER_KEY).map(ControlRegister::getVersion).orElse(0L);
      try {
        var _ = control.writeRegister(REGISTER_KEY, version, next.toByteString());
      } catch (ControlException e) {
        LOGGER.debug("cannot write {} yet: {}", REGISTER_KEY, e.getMessage());
      }
    }
  }
}
