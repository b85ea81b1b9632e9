package org.ruvale.cli;

import java.io.IOException;
import java.net.http.HttpClient;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.ruvale.client.GatewayClient;
import org.ruvale.client.HttpsClients;
import org.ruvale.client.Profile;
import org.ruvale.client.SiteClient;
import org.ruvale.cluster.AdminClient;
import picocli.CommandLine.Option;

/** Selects the addresses and credentials that a command uses. */
final class ProfileOption {
  @Option(
      names = {"--cluster", "--profile"},
      paramLabel = "DIR",
      defaultValue = "${env:RUVALE_PROFILE:-${sys:user.home}/.config/ruvale}",
      description =
          "A local cluster's directory or a user's profile (default: RUVALE_PROFILE, else ~/.config/ruvale).")
  Path directory;

  private @Nullable Profile profile;

  Profile readProfile() throws IOException {
    if (profile == null) {
      profile = Profile.read(directory);
    }
    return profile;
  }

  GatewayClient connectGateway(String project) throws IOException {
    return GatewayClient.create(createHttpClient(), readProfile(), project);
  }

  SiteClient connectSite(String site) throws IOException {
    return SiteClient.create(createHttpClient(), readProfile(), site);
  }

  /** Returns a client that has compared control's log with the profile's witness. */
  AdminClient connectAdmin() throws IOException {
    AdminClient admin = new AdminClient(readProfile());
    try {
      admin.renewWitness();
      return admin;
    } catch (RuntimeException e) {
      admin.close();
      throw e;
    }
  }

  /** An exiting JVM waits 0.3 s for a thread in native code, such as the client's selector. */
  private HttpClient createHttpClient() throws IOException {
    HttpClient http = HttpsClients.create(readProfile());
    Runtime.getRuntime().addShutdownHook(new Thread(http::shutdownNow));
    return http;
  }
}
