package org.ruvale.cli;

import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.net.URI;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.ruvale.client.HttpsClients;
import org.ruvale.client.Profile;
import org.ruvale.client.SiteClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    description = "Manage a site's policy, opt-outs and the linkage key, and read its audit log.")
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
                  "Seconds after which the site accepts an epoch that shows the linkers which encodings are its own.")
          @Nullable Integer mixDelaySeconds,
      @Option(
              names = "--network-mix-delay",
              description = "Remove the mix delay, so that no epoch singles out the site.")
          boolean useNetworkMixDelay)
      throws IOException, InterruptedException {
    if (mixDelaySeconds != null && useNetworkMixDelay) {
      throw new IllegalArgumentException("give either --mix-delay or --network-mix-delay");
    }
    SiteClient client = site.createClient();
    if (Stream.of(deniedProjects, undeniedProjects, allowedProjects, mixDelaySeconds)
            .allMatch(Objects::isNull)
        && !allowAll
        && !useNetworkMixDelay) {
      output.printDocument(client.fetchPolicy());
      return;
    }
    // An unchanged policy is written too: its new version invalidates requests still in transit.
    output.printDocument(
        client.updatePolicy(policy -> {
          Set<String> denied = new LinkedHashSet<>();
          policy.path("denied_projects").forEach(name -> denied.add(name.asString()));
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
        }));
  }

  @Command(
      name = "opt-out",
      description = "Withdraw the records of some patients, and keep their later ones out.")
  void optOutPatients(
      @Mixin Target site,
      @Mixin OutputOption output,
      @Mixin PatientListOptions list,
      @Option(
              names = "--undo",
              description = "Accept their records again, from the next file that has them.")
          boolean undo)
      throws IOException, InterruptedException {
    SiteClient client = site.createClient();
    output.printDocument(
        undo
            ? client.undoOptOuts(list.readList(), list.toIngestOptions())
            : client.optOutPatients(list.readList(), list.toIngestOptions()));
  }

  @Command(
      name = "erase",
      description =
          "Opt patients out, and remove their rows from all disks once no retained epoch has them.")
  void erasePatients(@Mixin Target site, @Mixin OutputOption output, @Mixin PatientListOptions list)
      throws IOException, InterruptedException {
    output.printDocument(
        site.createClient().erasePatients(list.readList(), list.toIngestOptions()));
  }

  @Command(name = "erasures", description = "Show the progress of the site's erasures.")
  void showErasures(@Mixin Target site, @Mixin OutputOption output)
      throws IOException, InterruptedException {
    output.printDocument(site.createClient().fetchErasures());
  }

  @Command(
      name = "audit",
      description =
          "Print the queries of the site's data and the shares that left it: JSON lines, oldest first.")
  int printAuditLog(
      @Mixin Target site,
      @Option(
              names = "--since",
              paramLabel = "DATE",
              description = "The first UTC day, as YYYY-MM-DD (default: 7 days ago).")
          @Nullable LocalDate since)
      throws IOException, InterruptedException {
    LocalDate firstDate = requireNonNullElse(since, LocalDate.now(ZoneOffset.UTC).minusDays(7));
    Profile profile = site.profile.readProfile();
    StringBuilder lines =
        new StringBuilder(site.createClient().fetchAuditLines("queries", firstDate));
    int exitStatus = 0;
    for (URI replica : profile.getSiteReplicas(site.name)) {
      var client =
          new SiteClient(
              HttpsClients.create(profile), List.of(replica), profile.readSiteToken(site.name));
      try {
        lines.append(client.fetchAuditLines("requests", firstDate));
      } catch (IOException e) {
        System.err.println("ruvale: the entries of " + replica + " are missing: " + e.getMessage());
        exitStatus = 1;
      }
    }
    // Each line starts with its time, which has a fixed width.
    lines.toString().lines().sorted().forEach(System.out::println);
    return exitStatus;
  }

  @Command(
      name = "rotate-key",
      description = "Make a new linkage key; all sites re-encode in the background.")
  void rotateKey(@Mixin Target site, @Mixin OutputOption output)
      throws IOException, InterruptedException {
    output.printDocument(site.createClient().rotateLinkageKey());
  }
}
