package org.ruvale.cluster;

import com.fasterxml.jackson.annotation.JsonIgnore;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.ruvale.config.NodeDescriptor;
import org.ruvale.config.Role;
import tools.jackson.databind.JsonNode;

/**
 * One node in the output of {@code cluster status}.
 *
 * @param state {@code ready}, {@code starting} (it answers but does not serve yet), {@code
 *     unresponsive}, {@code stopped}, or the first of the {@code errors} in its health document
 */
public record NodeState(
    String name,
    Role role,
    String organization,
    @Nullable String site,
    @Nullable Long pid,
    String address,
    String state,
    String dataDirectory,
    @Nullable JsonNode details) {
  private static final String READY = "ready";
  private static final String UNRESPONSIVE = "unresponsive";

  public static NodeState fetch(NodeProcess process) throws InterruptedException {
    NodeDescriptor node = process.getDescriptor();
    Long pid = process.findProcess().map(ProcessHandle::pid).orElse(null);
    Optional<JsonNode> health = pid == null ? Optional.empty() : NodeMonitor.fetchHealth(node);
    return new NodeState(
        node.name(),
        node.role(),
        node.organization(),
        node.role() == Role.SITE ? node.organization() : null,
        pid,
        node.host() + ":" + node.rpcPort(),
        health
            .map(document ->
                document.path("ready").asBoolean()
                    ? READY
                    : document.at("/errors/0").asString("starting"))
            .orElse(pid == null ? "stopped" : UNRESPONSIVE),
        process.getDirectory().getDataDirectory().toString(),
        health.map(document -> document.get("details")).orElse(null));
  }

  boolean isUnresponsive() {
    return state.equals(UNRESPONSIVE);
  }

  @JsonIgnore
  public boolean isReady() {
    return state.equals(READY);
  }
}
