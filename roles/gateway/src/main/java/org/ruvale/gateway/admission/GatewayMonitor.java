package org.ruvale.gateway.admission;

import com.google.common.util.concurrent.ListenableFuture;
import com.google.common.util.concurrent.MoreExecutors;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.function.Predicate;
import org.ruvale.config.NodeDescriptor;
import org.ruvale.config.Role;
import org.ruvale.node.NodeContext;
import org.ruvale.wire.NodeServiceGrpc;
import org.ruvale.wire.NodeStatus;
import org.ruvale.wire.NodeStatusRequest;

/** Probes the other gateways, and keeps a {@link ProbeHistory} of each. No method blocks. */
final class GatewayMonitor {
  private static final Duration PROBE_TIMEOUT = ProbeHistory.FAILURE_TIMEOUT.multipliedBy(2);

  private final NodeContext context;
  private final Map<String, ProbeHistory> histories = new ConcurrentHashMap<>();

  GatewayMonitor(NodeContext context) {
    this.context = context;
  }

  /** Starts a probe of each gateway that has none in flight. */
  void startProbes() {
    for (NodeDescriptor gateway : context.network().getNodes(Role.GATEWAY)) {
      if (gateway.name().equals(context.self().name())) {
        continue;
      }
      ProbeHistory history = getHistory(gateway.name());
      var stub = NodeServiceGrpc.newFutureStub(context.channels().getChannel(gateway));
      if (history.startProbe()) {
        ListenableFuture<NodeStatus> probe =
            stub.withDeadlineAfter(PROBE_TIMEOUT).getStatus(NodeStatusRequest.getDefaultInstance());
        probe.addListener(
            () ->
                history.finishProbe(
                    probe.state() == Future.State.SUCCESS && probe.resultNow().getReady()),
            MoreExecutors.directExecutor());
      }
    }
  }

  /** Returns the gateways that have not failed, in order. This gateway is one of them. */
  List<String> listLiveGateways() {
    return listGateways(history -> !history.hasFailed());
  }

  /** Returns the live gateways whose probe is not overdue either. */
  List<String> listResponsiveGateways() {
    return listGateways(history -> !history.isSuspected());
  }

  private List<String> listGateways(Predicate<ProbeHistory> filter) {
    return context.network().getNodes(Role.GATEWAY).stream()
        .map(NodeDescriptor::name)
        .filter(name -> filter.test(getHistory(name)))
        .toList();
  }

  private ProbeHistory getHistory(String gateway) {
    return histories.computeIfAbsent(gateway, _ -> new ProbeHistory(context.ticker()));
  }
}
