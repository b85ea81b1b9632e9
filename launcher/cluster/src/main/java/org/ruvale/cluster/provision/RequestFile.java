package org.ruvale.cluster.provision;

import java.nio.file.Path;
import java.util.List;
import org.ruvale.config.ConfigFiles;
import tools.jackson.databind.JsonNode;

/** The membership requests of one organization, in one file. */
public record RequestFile(List<MembershipRequest> requests) {
  /** Reads such a file, or one with a single request. */
  public static List<MembershipRequest> readRequests(Path file) {
    return ConfigFiles.read(file, JsonNode.class).has("requests")
        ? ConfigFiles.read(file, RequestFile.class).requests()
        : List.of(ConfigFiles.read(file, MembershipRequest.class));
  }
}
