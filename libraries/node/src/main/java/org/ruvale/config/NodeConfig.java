package org.ruvale.config;

import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * One node's own configuration file. Paths are relative to that file.
 *
 * @param network the network description; the node reloads it when it changes
 * @param organizationKey the secret file that all nodes of the organization share
 * @param listenHost the address to bind; the default is the node's host in the network description
 * @param monitoringHost the address of health checks and metrics; the default is 127.0.0.1
 * @param settings the role's local settings
 */
public record NodeConfig(
    String name,
    String network,
    String dataDirectory,
    String certificate,
    String privateKey,
    String organizationKey,
    @Nullable String listenHost,
    @Nullable String monitoringHost,
    @Nullable JsonNode settings) {
  /** The empty file in a replica's data directory that permits its site's first start. */
  public static final String NEW_SITE_FILE = "new-site";
}
