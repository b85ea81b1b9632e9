package org.ruvale.verification.history;

import java.io.IOException;
import java.net.http.HttpClient;
import org.ruvale.client.GatewayClient;
import org.ruvale.client.Profile;
import org.ruvale.client.RefusalException;
import org.ruvale.client.SiteClient;
import org.ruvale.cluster.AdminClient;
import org.ruvale.controlclient.ControlClient;

/** What the recorded clients share. Each request gets a new client, which starts at any server. */
record Clients(
    Profile profile,
    HttpClient http,
    AdminClient admin,
    ControlClient shufflerControl,
    HistoryWriter history,
    ClientTasks tasks) {
  SiteClient connectSite(String site) throws IOException {
    return SiteClient.create(http, profile, site);
  }

  GatewayClient connectGateway(String project) throws IOException {
    return GatewayClient.create(http, profile, project);
  }

  static String getOutcome(IOException failure) {
    return failure instanceof RefusalException refusal ? refusal.getCode() : History.NO_ANSWER;
  }
}
