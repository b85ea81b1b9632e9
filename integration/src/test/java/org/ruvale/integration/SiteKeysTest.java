package org.ruvale.integration;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.ruvale.integration.CommandResult.runSuccessfully;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.crypto.tink.InsecureSecretKeyAccess;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.List;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.ruvale.client.Profile;
import org.ruvale.client.RefusalException;
import org.ruvale.client.SiteClient;
import org.ruvale.cluster.NodeMonitor;
import org.ruvale.cluster.NodeProcess;
import org.ruvale.cluster.NodeState;
import org.ruvale.config.NodeDescriptor;
import org.ruvale.config.Role;
import org.ruvale.security.OrganizationKeys;
import org.ruvale.verification.NodeConnection;
import org.ruvale.wire.SiteKeyRing;
import org.ruvale.wire.SiteKeyVersion;
import tools.jackson.databind.JsonNode;

/** A site's ingest tokens and linkage keys, on real processes. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@Tag("cluster")
class SiteKeysTest extends SiteFixture {
  @Test
  void wrongTokenIsRefused() throws Exception {
    var profile = cluster.local.getProfile();
    var client =
        new SiteClient(http, profile.getSiteReplicas(SITE), profile.readSiteToken(OTHER_SITE));
    assertThatExceptionOfType(RefusalException.class)
        .isThrownBy(client::fetchPolicy)
        .satisfies(refusal -> assertThat(refusal.getHttpStatus()).isEqualTo(401));
  }

  @Test
  void rotationKeepsAnswersAndWrapsTheKeyForSitesOnly() throws Exception {
    long personCount = countPersons("record_type IS NOT NULL");
    JsonNode rotation =
        runSuccessfully(
                "site",
                "rotate-key",
                "--cluster",
                cluster.local.getDirectory(),
                "--site",
                OTHER_SITE,
                "--json")
            .parseOutput();
    assertThat(rotation.get("key_version").asInt()).isEqualTo(2);
    ingestText("record_id\nduring-rotation\n");
    TestCluster.waitUntil(
        "an epoch under key version 2",
        TIMEOUT,
        () -> {
          boolean rotated = isPublishedWithKeyVersion(2);
          // Ties break by record token, which no rotation changes; sketch collisions do change.
          assertThat(countPersons("record_type IS NOT NULL"))
              .isBetween(personCount - 5, personCount + 5);
          return rotated;
        });

    SiteKeyRing ring = SiteKeyRing.parseFrom(readKeyRing());
    SiteKeyVersion version = ring.getVersions(1);
    assertThat(version.getWrappedLinkageKeysMap()).containsOnlyKeys(SITE, OTHER_SITE);
    assertThat(unwrapLinkageKey(ring, 2, SITE, SITE))
        .isEqualTo(unwrapLinkageKey(ring, 2, OTHER_SITE, OTHER_SITE))
        .isNotEqualTo(unwrapLinkageKey(ring, 1, SITE, SITE));
    String linker = cluster.local.getNodes(Role.LINKER).getFirst().getDescriptor().organization();
    assertThatThrownBy(() -> unwrapLinkageKey(ring, 2, SITE, linker))
        .hasRootCauseInstanceOf(GeneralSecurityException.class);

    assertRepeatedRotationAddsOnlyVersion(3);
  }

  /** Sends one request to each replica, as a client does that fails over. */
  private void assertRepeatedRotationAddsOnlyVersion(int version) throws Exception {
    Profile profile = cluster.local.getProfile();
    for (URI replica : profile.getSiteReplicas(OTHER_SITE)) {
      HttpRequest request =
          HttpRequest.newBuilder(replica.resolve("/v1/keys/rotate"))
              .header("Authorization", "Bearer " + profile.readSiteToken(OTHER_SITE))
              .header("Idempotency-Key", "repeated")
              .POST(HttpRequest.BodyPublishers.noBody())
              .build();
      assertThat(http.send(request, HttpResponse.BodyHandlers.ofString()).body())
          .isEqualTo("{\"key_version\":" + version + "}");
    }
    assertThat(SiteKeyRing.parseFrom(readKeyRing()).getVersionsCount()).isEqualTo(version);
    TestCluster.waitUntil(
        "an epoch under key version " + version, TIMEOUT, () -> isPublishedWithKeyVersion(version));
  }

  @Test
  void replacedTokenIsRefusedAndItsSuccessorAccepted() throws Exception {
    SiteClient formerClient = cluster.createSiteClient(OTHER_SITE);
    for (NodeDescriptor node : cluster.local.getNetwork().getNodes(Role.SITE, OTHER_SITE)) {
      NodeProcess replica = cluster.local.getNode(node.name());
      replaceText(
          replica.getDirectory().getConfigFile(),
          "\nsettings:\n",
          "\nsettings:\n  ingest_token_version: 2\n");
      replica.kill();
      cluster.startNodes(node.name());
    }
    assertThatExceptionOfType(RefusalException.class)
        .isThrownBy(formerClient::fetchPolicy)
        .satisfies(refusal -> assertThat(refusal.getHttpStatus()).isEqualTo(401));

    // A replica with the default settings and an empty disk is in the state of a new one.
    NodeProcess newReplica =
        cluster.local.getNode(
            cluster.local.getNetwork().getNodes(Role.SITE, OTHER_SITE).getFirst().name());
    replaceText(newReplica.getDirectory().getConfigFile(), "  ingest_token_version: 2\n", "");
    newReplica.kill();
    MoreFiles.deleteDirectoryContents(
        newReplica.getDirectory().getDataDirectory(), RecursiveDeleteOption.ALLOW_INSECURE);
    cluster.startNodes(newReplica.getDescriptor().name());
    Profile profile = cluster.local.getProfile();
    for (URI replica : profile.getSiteReplicas(OTHER_SITE)) {
      var client = new SiteClient(http, List.of(replica), profile.readSiteToken(OTHER_SITE));
      assertThatExceptionOfType(RefusalException.class)
          .isThrownBy(client::fetchPolicy)
          .satisfies(refusal -> assertThat(refusal.getHttpStatus()).isEqualTo(401));
    }

    Path keyFile = cluster.local.getOrganizationKeyFile(OTHER_SITE);
    String token =
        runSuccessfully("organization", "ingest-token", keyFile, "--token-version", 2).output();
    CommandResult.runWithInput(
        token, "profile", "token", "--profile", cluster.local.getDirectory(), "--site", OTHER_SITE);

    assertThat(runIngest(OTHER_SITE, writeFile("token.csv", "record_id\ntoken\n", UTF_8)).output())
        .contains("published");
  }

  @Test
  @Order(Order.DEFAULT + 1) // It adds a key version.
  void changedEncoderEncodesNothingUntilAKeyRotationReplacesAllEncodings() throws Exception {
    ingestText(formatTwelvePersons("EA"));
    replaceText(
        cluster.local.getDirectory().resolve("network.yaml"),
        "expected_people: 100000",
        "expected_people: 5000");
    cluster.local.stop(cluster.local.getNodes(Role.SITE));
    cluster.local.start();

    assertThat(
            runIngest(SITE, writeFile("encoder.csv", formatTwelvePersons("EB"), UTF_8), "--no-wait")
                .output())
        .contains("committed");
    NodeProcess shuffler =
        NodeMonitor.findLeader(cluster.local.getNodes(Role.SHUFFLER)).orElseThrow();
    TestCluster.waitUntil(
        "the site refuses the shuffler",
        TIMEOUT,
        () -> Files.readString(shuffler.getLogFile()).contains("has the encoder"));
    assertThat(NodeState.fetch(getReplica(0)).details().get("failures").toString())
        .contains("linkage settings", "rotate-key");
    assertThat(countPersons("has_code(procedures, 'EB')")).isZero();

    runSuccessfully(
        "site", "rotate-key", "--cluster", cluster.local.getDirectory(), "--site", SITE);

    cluster.admin.waitUntilPublished(TIMEOUT);
    assertThat(countPersons("has_code(procedures, 'EB')")).isEqualTo(12);
    assertThat(countPersons("has_code(procedures, 'EA', 'EB')")).isEqualTo(12);
  }

  private void replaceText(Path file, String expected, String replacement) throws IOException {
    assertThat(file).content().contains(expected);
    Files.writeString(file, Files.readString(file).replace(expected, replacement));
  }

  private ByteString readKeyRing() {
    try (var connection = new NodeConnection(cluster.local, Role.SITE)) {
      return connection.getControl().readRegister("sites/keys").getValue();
    }
  }

  private byte[] unwrapLinkageKey(
      SiteKeyRing ring, int version, String recipient, String organization) {
    return OrganizationKeys.read(cluster.local.getOrganizationKeyFile(organization))
        .unwrapKey(
            ring.getVersions(version - 1).getWrappedLinkageKeysOrThrow(recipient).toByteArray(),
            "linkage key " + version)
        .toByteArray(InsecureSecretKeyAccess.get());
  }

  private boolean isPublishedWithKeyVersion(int version) throws InterruptedException {
    for (NodeProcess shuffler : cluster.local.getNodes(Role.SHUFFLER)) {
      JsonNode details = NodeState.fetch(shuffler).details();
      if (details != null && details.path("key_version").asInt(0) == version) {
        return true;
      }
    }
    return false;
  }
}
