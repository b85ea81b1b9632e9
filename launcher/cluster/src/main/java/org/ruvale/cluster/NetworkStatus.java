package org.ruvale.cluster;

import com.google.common.util.concurrent.ListenableFuture;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.ruvale.config.NodeDescriptor;
import org.ruvale.config.Role;
import org.ruvale.wire.NodeServiceGrpc;
import org.ruvale.wire.NodeStatus;
import org.ruvale.wire.NodeStatusRequest;

/** The readiness of every node, as an administrator sees it over the network. */
public record NetworkStatus(List<Member> nodes) {
  private static final int TIMEOUT_SECONDS = 5;

  /**
   * One node.
   *
   * @param state {@code ready}, {@code starting}, {@code unreachable}, or the node's first error
   * @param networkVersion the version of the description that the node uses
   */
  public record Member(
      String name,
      Role role,
      String organization,
      String address,
      String state,
      @Nullable String version,
      @Nullable Long networkVersion,
      List<String> warnings) {}

  public static NetworkStatus fetch(AdminClient admin) throws InterruptedException {
    List<NodeDescriptor> nodes = admin.getNetwork().nodes();
    List<ListenableFuture<NodeStatus>> responses =
        nodes.stream()
            .map(node ->
                NodeServiceGrpc.newFutureStub(admin.getChannels().getChannel(node))
                    .withDeadlineAfter(TIMEOUT_SECONDS, TimeUnit.SECONDS)
                    .getStatus(NodeStatusRequest.getDefaultInstance()))
            .toList();
    List<Member> members = new ArrayList<>();
    for (int index = 0; index < nodes.size(); index++) {
      members.add(awaitMember(nodes.get(index), responses.get(index)));
    }
    return new NetworkStatus(members);
  }

  private static Member awaitMember(NodeDescriptor node, ListenableFuture<NodeStatus> response)
      throws InterruptedException {
    String address = node.host() + ":" + node.rpcPort();
    try {
      NodeStatus status = response.get();
      String state =
          status.getErrorsList().stream()
              .findFirst()
              .orElse(status.getReady() ? "ready" : "starting");
      return new Member(
          node.name(),
          node.role(),
          node.organization(),
          address,
          state,
          status.getVersion(),
          status.getNetworkVersion(),
          status.getWarningsList());
    } catch (ExecutionException e) {
      return new Member(
          node.name(),
          node.role(),
          node.organization(),
          address,
          "unreachable",
          null,
          null,
          List.of());
    }
  }
}
