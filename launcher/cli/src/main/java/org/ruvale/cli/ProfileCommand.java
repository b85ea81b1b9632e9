package org.ruvale.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.ruvale.cluster.provision.MembershipRequest;
import org.ruvale.cluster.provision.NodeDirectory;
import org.ruvale.cluster.provision.Profiles;
import org.ruvale.config.NetworkConfig;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(description = "Keep a user's own addresses and credentials.")
final class ProfileCommand {
  /** What a token gives access to. */
  static final class TokenScope {
    @Option(names = "--project", required = true, paramLabel = "NAME")
    @Nullable String project;

    @Option(names = "--site", required = true, paramLabel = "NAME")
    @Nullable String site;
  }

  @Command(
      name = "init",
      description = "Create a profile, or update its addresses, from the network description.")
  void initializeProfile(
      @Mixin ProfileOption profile,
      @Option(names = "--network", required = true, paramLabel = "FILE") Path networkFile)
      throws IOException {
    Profiles.writeProfile(profile.directory, NetworkConfig.read(networkFile));
  }

  @Command(name = "token", description = "Save the bearer token on standard input.")
  void saveToken(@Mixin ProfileOption profile, @ArgGroup(multiplicity = "1") TokenScope scope)
      throws IOException {
    String token = TextInput.readText(System.in).strip();
    if (!token.matches("[\\w-]+")) {
      throw new IllegalArgumentException("standard input must hold exactly one token");
    }
    if (scope.project != null) {
      profile.readProfile().saveProjectToken(scope.project, token);
    } else {
      profile.readProfile().saveSiteToken(Objects.requireNonNull(scope.site), token);
    }
  }

  @Command(
      name = "request-admin",
      description = "Create an administrator's private key and membership request.")
  void requestAdminCertificate(
      @Mixin ProfileOption profile,
      @Option(names = "--name", required = true, paramLabel = "NAME") String name,
      @Option(names = "--organization", required = true, paramLabel = "NAME") String organization) {
    Path keyFile = profile.directory.resolve(NodeDirectory.PRIVATE_KEY_FILE);
    NodeCommand.writeRequest(
        profile.directory, MembershipRequest.createForAdmin(name, organization, keyFile));
    System.out.println(
        "Save the issued certificate as "
            + profile.directory.resolve(NodeDirectory.CERTIFICATE_FILE));
  }
}
