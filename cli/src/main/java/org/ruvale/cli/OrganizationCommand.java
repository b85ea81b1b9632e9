package org.ruvale.cli;

import java.nio.file.Path;
import org.ruvale.protocol.security.OrganizationKeys;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(description = "Manage the secret key that an organization's nodes share.")
final class OrganizationCommand {
  @Command(name = "init", description = "Create an organization's key file.")
  void createKey(@Parameters(paramLabel = "FILE") Path keyFile) {
    OrganizationKeys.generate().write(keyFile);
    System.out.println("Wrote " + keyFile + ". Back it up: it cannot be recovered.");
  }

  @Command(name = "ingest-token", description = "Print the bearer token of a site's staff.")
  void printIngestToken(
      @Parameters(paramLabel = "FILE") Path keyFile,
      @Option(
              names = "--token-version",
              defaultValue = "1",
              paramLabel = "N",
              description = "The replicas' ingest_token_version (default: 1).")
          int version) {
    System.out.println(OrganizationKeys.read(keyFile).getIngestToken(version));
  }
}
