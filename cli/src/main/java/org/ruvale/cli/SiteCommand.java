package org.ruvale.cli;

import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.ruvale.client.SiteClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

@Command(description = "Manage a site's policy and the linkage key.")
final class SiteCommand {
  /** The arguments of every subcommand. */
  static final class Target {
    @Mixin ProfileOption profile;

    @Option(names = "--site", required = true, paramLabel = "NAME", description = "The site.")
    String name;

    SiteClient createClient() throws IOException {
      return profile.connectSite(name);
    }
  }

  @Command(
      name = "policy",
      description = "Show the site's policy, after any changes that the options give.")
  void updatePolicy(
      @Mixin Target site,
      @Mixin OutputOption output,
      @Option(
              names = "--deny",
              split = ",",
              paramLabel = "PROJECT",
              description = "Add to the denied projects.")
          @Nullable List<String> deniedProjects,
      @Option(
              names = "--undeny",
              split = ",",
              paramLabel = "PROJECT",
              description = "Remove from the denied projects.")
          @Nullable List<String> undeniedProjects,
      @Option(
              names = "--allow-only",
              split = ",",
              paramLabel = "PROJECT",
              description = "Serve only these projects.")
          @Nullable List<String> allowedProjects,
      @Option(names = "--allow-all", description = "Serve all projects that are not denied.")
          boolean allowAll,
      @Option(
              names = "--mix-delay",
              paramLabel = "S",
              description =
                  "Seconds after which rows are mixed even without other sites' rows, which shows the linkers their site.")
          @Nullable Integer mixDelaySeconds,
      @Option(
              names = "--network-mix-delay",
              description =
                  "Follow the network again, which by default never mixes a site's rows alone.")
          boolean useNetworkMixDelay)
      throws IOException, InterruptedException {
    if (mixDelaySeconds != null && useNetworkMixDelay) {
      throw new IllegalArgumentException("give either --mix-delay or --network-mix-delay");
    }
    SiteClient client = site.createClient();
    JsonNode current = client.fetchPolicy();
    ObjectNode policy = current.deepCopy().asObject();
    Set<String> denied = new LinkedHashSet<>();
    current.path("denied_projects").forEach(name -> denied.add(name.asString()));
    denied.addAll(requireNonNullElse(deniedProjects, List.of()));
    denied.removeAll(requireNonNullElse(undeniedProjects, List.<String>of()));
    policy.set("denied_projects", OutputOption.convertToTree(denied));
    if (allowedProjects != null) {
      policy.set("allowed_projects", OutputOption.convertToTree(allowedProjects));
    } else if (allowAll) {
      policy.putNull("allowed_projects");
    }
    if (mixDelaySeconds != null) {
      policy.put("mix_delay_seconds", mixDelaySeconds);
    } else if (useNetworkMixDelay) {
      policy.putNull("mix_delay_seconds");
    }
    output.printDocument(policy.equals(current) ? current : client.replacePolicy(policy));
  }

  @Command(
      name = "rotate-key",
      description = "Make a new linkage key; all sites re-encode in the background.")
  void rotateKey(@Mixin Target site, @Mixin OutputOption output)
      throws IOException, InterruptedException {
    output.printDocument(site.createClient().rotateLinkageKey());
  }
}
