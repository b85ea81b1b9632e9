package org.ruvale.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.ruvale.cluster.AdminClient;
import org.ruvale.cluster.ClusterOptions;
import org.ruvale.cluster.LocalCluster;
import org.ruvale.cluster.NetworkStatus;
import org.ruvale.cluster.provision.CertificateAuthority;
import org.ruvale.cluster.provision.MembershipRequest;
import org.ruvale.cluster.provision.NetworkAuthority;
import org.ruvale.cluster.provision.NetworkEditor;
import org.ruvale.cluster.provision.RequestFile;
import org.ruvale.config.ConfigFiles;
import org.ruvale.config.NetworkConfig;
import org.ruvale.config.NetworkValidator;
import org.ruvale.config.Placement;
import org.ruvale.config.PrivacyLimits;
import org.ruvale.query.schema.DataDictionary;
import org.ruvale.security.PemFiles;
import org.ruvale.site.ingest.RecordSchema;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(description = "Keep the description and the certificate authority of a real network.")
final class NetworkCommand {
  /** The argument of every subcommand that changes the description. */
  static final class AuthorityOption {
    @Option(
        names = "--authority",
        required = true,
        paramLabel = "DIR",
        description = "The directory of the CA key and network.yaml.")
    Path directory;

    NetworkAuthority open() {
      return new NetworkAuthority(directory);
    }
  }

  @Command(
      name = "init",
      description = "Create the certificate authority and a description without members.")
  void initializeNetwork(@Mixin AuthorityOption authority, @Mixin NetworkOptions networkOptions)
      throws IOException {
    ClusterOptions options =
        new ClusterOptions().setEpochInterval(PrivacyLimits.DEFAULT_EPOCH_INTERVAL);
    networkOptions.applyTo(options);
    ConfigFiles.write(
        authority.open().getNetworkFile(),
        options.createEmptyNetwork(
            CertificateAuthority.create(authority.directory), authority.directory));
  }

  @Command(
      name = "admit",
      description =
          "Add or renew members, and issue their certificates. Verify who sent each request first.")
  void admitMembers(
      @Mixin AuthorityOption authority,
      @Parameters(paramLabel = "REQUEST", arity = "1..*") List<Path> requestFiles,
      @Option(
              names = "--days",
              paramLabel = "N",
              description = "The certificates' validity (default: 397).")
          @Nullable Integer validityDays)
      throws IOException {
    Duration validity =
        validityDays == null
            ? CertificateAuthority.DEFAULT_VALIDITY
            : Duration.ofDays(validityDays);
    List<MembershipRequest> requests =
        requestFiles.stream().flatMap(file -> RequestFile.readRequests(file).stream()).toList();
    NetworkConfig network = authority.open().admitMembers(requests, validity);
    for (MembershipRequest request : requests) {
      System.out.printf(
          "%s (%s of %s): %s%n",
          request.name(),
          request.role().getLabel(),
          request.organization(),
          NetworkAuthority.getCertificateFile(
              authority.open().getIssuedDirectory(), request.name()));
    }
    NetworkValidator.listErrors(network)
        .forEach(error -> System.out.println("Nodes cannot run yet: " + error));
  }

  @Command(
      name = "upgrade",
      description = "Write the next version of the description, in the current format.")
  void upgradeNetwork(@Mixin AuthorityOption authority) throws IOException {
    authority.open().editNetwork(_ -> {});
  }

  @Command(
      name = "add-column",
      description =
          "Add clinical columns, levels or code lists; earlier rows have null in new columns.")
  void addColumns(
      @Mixin AuthorityOption authority,
      @Parameters(paramLabel = "FILE", description = "YAML, as for --dictionary.")
          Path dictionaryFile)
      throws IOException {
    DictionaryFile additions = DictionaryFile.readFile(dictionaryFile);
    Consumer<NetworkEditor> change =
        editor ->
            editor.editDictionary(current -> {
              DataDictionary extended = additions.extendDictionary(current.dictionary());
              RecordSchema.checkColumnNames(extended, current.linkage().extraIdentifiers());
              return extended;
            });
    Optional<LocalCluster> cluster = LocalCluster.findByAuthority(authority.directory);
    NetworkConfig network =
        cluster.isPresent()
            ? cluster.get().editNetwork(change)
            : authority.open().editNetwork(change);
    System.out.printf(
        "Version %d has the columns %s.%nNodes load it without a restart%s.%n",
        network.version(),
        String.join(
            ", ",
            network.dictionary().columns().stream().map(DataDictionary.Column::name).toList()),
        cluster.isPresent() ? "" : ", once their organization has installed it");
  }

  @Command(
      name = "rotate-authority",
      description = "Create a new CA key, which is trusted beside the old one.")
  void rotateAuthority(@Mixin AuthorityOption authority) throws IOException {
    authority.open().rotateAuthority();
  }

  @Command(
      name = "retire-authority",
      description = "Stop trusting the old CA key, once all certificates are renewed.")
  void retireAuthority(@Mixin AuthorityOption authority) throws IOException {
    authority.open().retireAuthority();
  }

  @Command(name = "revoke", description = "Revoke a certificate, and all others of its key.")
  void revokeCertificate(
      @Mixin AuthorityOption authority,
      @Parameters(paramLabel = "CERTIFICATE") Path certificateFile)
      throws IOException {
    authority.open().revokeKey(PemFiles.readCertificate(certificateFile));
  }

  @Command(name = "remove", description = "Remove a node; its certificates are revoked.")
  void removeNode(@Mixin AuthorityOption authority, @Parameters(paramLabel = "NODE") String name)
      throws IOException {
    authority.open().editNetwork(editor -> editor.removeNode(name));
  }

  @Command(
      name = "retire-operator",
      description =
          "Remove the workers of one of four aggregator operators; their certificates are revoked.")
  void retireOperator(
      @Mixin AuthorityOption authority, @Parameters(paramLabel = "OPERATOR") String name)
      throws IOException {
    authority.open().editNetwork(editor -> editor.retireOperator(name));
  }

  @Command(name = "check", description = "Check that nodes can run with a description.")
  void checkNetwork(@Parameters(paramLabel = "FILE") Path networkFile) {
    NetworkConfig network = NetworkConfig.read(networkFile);
    RoleSettings.checkSettings(network);
    System.out.printf(
        "Version %d is valid: %d nodes, %d sites%n",
        network.version(), network.nodes().size(), network.sites().size());
    Placement.listWarnings(network).forEach(error -> System.out.println("Warning: " + error));
    if (network.orderChecksum() == null) {
      System.out.println(
          "Its order of sites is unchecked until the authority runs 'ruvale network upgrade'");
    }
  }

  @Command(
      name = "status",
      description = "Show which nodes are ready; needs an administrator's profile.")
  void showStatus(@Mixin ProfileOption profile, @Mixin OutputOption output)
      throws IOException, InterruptedException {
    try (AdminClient admin = new AdminClient(profile.readProfile())) {
      // The status is also of use while control is down.
      if (admin.getControl().awaitState(_ -> true, Duration.ofSeconds(2)).isPresent()) {
        admin.renewWitness();
      }
      output.printDocument(NetworkStatus.fetch(admin));
    }
  }
}
