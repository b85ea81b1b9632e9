package org.ruvale.integration;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.MethodDescriptor;
import io.grpc.ServiceDescriptor;
import io.grpc.stub.ClientCalls;
import java.io.InputStream;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.ruvale.config.NetworkConfig;
import org.ruvale.config.NodeDescriptor;
import org.ruvale.config.Role;
import org.ruvale.rpc.RpcChannels;
import org.ruvale.wire.AggregatorLayoutServiceGrpc;
import org.ruvale.wire.AggregatorRowServiceGrpc;
import org.ruvale.wire.AggregatorServiceGrpc;
import org.ruvale.wire.LayoutServiceGrpc;
import org.ruvale.wire.LinkerPeerServiceGrpc;
import org.ruvale.wire.LinkerServiceGrpc;
import org.ruvale.wire.ShufflerTaskServiceGrpc;
import org.ruvale.wire.SitePeerServiceGrpc;
import org.ruvale.wire.SiteServiceGrpc;
import org.ruvale.wire.StandbyChunkServiceGrpc;
import org.ruvale.wire.StandbyStoreServiceGrpc;
import org.ruvale.wire.StorageServiceGrpc;

/** Who may call each RPC of the nodes that hold data. {@link ControlClusterTest} covers control. */
final class RpcRules {
  /**
   * Sites may call each other only within one site, and workers read rows and layouts within one
   * operator.
   */
  private record Rule(Role server, Collection<MethodDescriptor<?, ?>> methods, Role caller) {
    Rule(Role server, ServiceDescriptor service, Role caller) {
      this(server, service.getMethods(), caller);
    }
  }

  private static final List<Rule> RULES =
      List.of(
          new Rule(
              Role.SITE,
              List.of(
                  SiteServiceGrpc.getPullEncodingsMethod(),
                  SiteServiceGrpc.getCountCollisionsMethod(),
                  SiteServiceGrpc.getComputeLiveRowDigestMethod()),
              Role.SHUFFLER),
          new Rule(
              Role.SITE, List.of(SiteServiceGrpc.getPullColumnSharesMethod()), Role.AGGREGATOR),
          new Rule(Role.SITE, StandbyChunkServiceGrpc.getServiceDescriptor(), Role.AGGREGATOR),
          new Rule(Role.SITE, SitePeerServiceGrpc.getServiceDescriptor(), Role.SITE),
          new Rule(Role.SITE, StorageServiceGrpc.getServiceDescriptor(), Role.SITE),
          new Rule(Role.SHUFFLER, LayoutServiceGrpc.getServiceDescriptor(), Role.AGGREGATOR),
          new Rule(Role.AGGREGATOR, LayoutServiceGrpc.getServiceDescriptor(), Role.AGGREGATOR),
          new Rule(
              Role.AGGREGATOR,
              List.of(LayoutServiceGrpc.getFetchLayoutFileMethod()),
              Role.SHUFFLER),
          new Rule(Role.SHUFFLER, StorageServiceGrpc.getServiceDescriptor(), Role.SHUFFLER),
          new Rule(Role.SHUFFLER, ShufflerTaskServiceGrpc.getServiceDescriptor(), Role.SHUFFLER),
          new Rule(Role.LINKER, LinkerServiceGrpc.getServiceDescriptor(), Role.SHUFFLER),
          new Rule(Role.LINKER, LinkerPeerServiceGrpc.getServiceDescriptor(), Role.LINKER),
          new Rule(Role.AGGREGATOR, AggregatorServiceGrpc.getServiceDescriptor(), Role.GATEWAY),
          new Rule(
              Role.AGGREGATOR, StandbyChunkServiceGrpc.getServiceDescriptor(), Role.AGGREGATOR),
          new Rule(
              Role.AGGREGATOR, AggregatorRowServiceGrpc.getServiceDescriptor(), Role.AGGREGATOR),
          new Rule(
              Role.AGGREGATOR, AggregatorLayoutServiceGrpc.getServiceDescriptor(), Role.SHUFFLER),
          new Rule(Role.AGGREGATOR, StandbyStoreServiceGrpc.getServiceDescriptor(), Role.SITE));

  private RpcRules() {}

  /** Calls each method that {@code caller} may not call, with an empty request. */
  static void assertOtherMethodsAreRefused(
      NetworkConfig network, NodeDescriptor caller, RpcChannels channels) {
    for (Rule rule : RULES) {
      NodeDescriptor server = network.getNodes(rule.server).getFirst();
      boolean isWithinOrganization =
          (server.role() == Role.SITE && caller.role() == Role.SITE)
              || (server.role() == Role.AGGREGATOR
                  && rule.caller == Role.AGGREGATOR
                  && rule.methods.contains(LayoutServiceGrpc.getFetchLayoutFileMethod()))
              || rule.methods.contains(AggregatorRowServiceGrpc.getReadRowsMethod());
      if (caller.role() != rule.caller
          || (isWithinOrganization && !caller.organization().equals(server.organization()))) {
        rule.methods.stream()
            .filter(method -> !isAllowedByOtherRule(rule, method, caller))
            .forEach(method -> assertRefused(channels.getChannel(server), method, caller));
      }
    }
  }

  private static boolean isAllowedByOtherRule(
      Rule rule, MethodDescriptor<?, ?> method, NodeDescriptor caller) {
    return caller.role() != rule.caller
        && RULES.stream()
            .anyMatch(other ->
                other.server == rule.server
                    && other.caller == caller.role()
                    && other.methods.contains(method));
  }

  private static <T> void assertRefused(
      Channel channel, MethodDescriptor<T, ?> method, NodeDescriptor caller) {
    T request = method.parseRequest(InputStream.nullInputStream());
    CallOptions options =
        CallOptions.DEFAULT.withWaitForReady().withDeadlineAfter(1, TimeUnit.MINUTES);
    assertThatThrownBy(() -> ClientCalls.blockingUnaryCall(channel, method, options, request))
        .hasMessage(
            "PERMISSION_DENIED: %s may not call %s", caller.name(), method.getFullMethodName());
  }
}
