package org.ruvale.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.ruvale.cluster.provision.MembershipRequest;
import org.ruvale.cluster.provision.NodeDirectory;
import org.ruvale.config.ConfigFiles;
import org.ruvale.config.NodeDescriptor;
import org.ruvale.config.Role;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(description = "Run one node in the foreground, or prepare its directory.")
final class NodeCommand implements Callable<Integer> {
  @Spec CommandSpec command;

  @Option(
      names = "--config",
      paramLabel = "FILE",
      description = "The node.yaml of the node to run.")
  @Nullable Path configFile;

  @Option(
      names = "--print-jvm-options",
      description = "Only print the JVM options that the node gets on this machine.")
  boolean printJvmOptions;

  @Override
  public Integer call() {
    if (configFile == null) {
      throw new ParameterException(command.commandLine(), "Missing --config or a subcommand");
    }
    if (printJvmOptions) {
      NodeMain.printJvmOptions(configFile);
      return 0;
    }
    NodeMain.main(new String[] {configFile.toString()});
    return 1;
  }

  @Command(
      name = "init",
      description = "Create a node's private key, node.yaml and membership request.")
  void initializeNode(
      @Parameters(paramLabel = "DIR", description = "The node's directory.") Path directory,
      @Option(names = "--name", required = true, paramLabel = "NAME") String name,
      @Option(
              names = "--role",
              required = true,
              paramLabel = "ROLE",
              description = "site, shuffler, linker, aggregator, control or gateway.")
          Role role,
      @Option(
              names = "--organization",
              required = true,
              paramLabel = "NAME",
              description = "The operator; for a site, the site's name.")
          String organization,
      @Option(names = "--organization-key", required = true, paramLabel = "FILE")
          Path organizationKeyFile,
      @Option(
              names = "--network",
              required = true,
              paramLabel = "FILE",
              description = "Where this machine keeps the network description.")
          Path networkFile,
      @Option(
              names = "--host",
              required = true,
              paramLabel = "HOST",
              description = "The name or address at which others reach the node.")
          String host,
      @Option(
              names = "--port",
              defaultValue = "7400",
              paramLabel = "N",
              description = "The first of the node's four ports (default: 7400).")
          int port,
      @Mixin SiteChoices choices)
      throws IOException {
    String choice = choices.getMixDelay();
    Boolean standbyShares = choices.getStandbyShares();
    NodeDescriptor node = new NodeDescriptor(name, role, organization, host, port);
    writeRequest(
        directory,
        new NodeDirectory(directory)
            .initialize(node, networkFile, organizationKeyFile, null, null)
            .withMixDelay(choice));
    if (role == Role.SITE && standbyShares != null) {
      new NodeDirectory(directory).setStandbyShares(standbyShares);
    }
    if (role == Role.SITE && choice != null) {
      new NodeDirectory(directory).declareNewSite(organization);
    }
  }

  @Command(
      name = "renew",
      description = "Create the node's next private key and its membership request.")
  void requestRenewal(@Parameters(paramLabel = "DIR") Path directory) throws IOException {
    writeRequest(directory, new NodeDirectory(directory).requestRenewal());
  }

  @Command(
      name = "install",
      description = "Install an issued certificate; the node uses it from its next start.")
  void installCertificate(
      @Parameters(index = "0", paramLabel = "DIR") Path directory,
      @Parameters(index = "1", paramLabel = "CERTIFICATE") Path certificateFile)
      throws IOException {
    new NodeDirectory(directory).installCertificate(certificateFile);
  }

  static void writeRequest(Path directory, MembershipRequest request) {
    Path file = directory.resolve("request.yaml");
    ConfigFiles.write(file, request);
    OrganizationCommand.printRequestFile(file);
  }
}
