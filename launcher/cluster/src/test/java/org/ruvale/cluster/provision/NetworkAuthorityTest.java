package org.ruvale.cluster.provision;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ImmutableMap;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import javax.net.ssl.X509TrustManager;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.ruvale.cluster.ClusterOptions;
import org.ruvale.config.ConfigFiles;
import org.ruvale.config.NetworkConfig;
import org.ruvale.config.NodeDescriptor;
import org.ruvale.config.Role;
import org.ruvale.security.PemFiles;
import org.ruvale.security.TlsIdentity;

/** Edits the description of a complete network, whose organizations share one directory. */
class NetworkAuthorityTest {
  @TempDir Path directory;
  private NetworkAuthority authority;
  private final List<OrganizationDirectory> organizations = new ArrayList<>();
  private int nextPort = 7400;

  @BeforeEach
  void createNetwork() throws IOException {
    Path authorityDirectory = directory.resolve("authority");
    authority = new NetworkAuthority(authorityDirectory);
    ConfigFiles.write(
        Files.createDirectories(authorityDirectory).resolve(Profiles.NETWORK_FILE),
        new ClusterOptions()
            .createEmptyNetwork(
                CertificateAuthority.create(authorityDirectory), authorityDirectory));
    // In this order, control has a third organization before the network is complete.
    Map<String, Role> roles =
        ImmutableMap.of(
            "north",
            Role.SITE,
            "mixing",
            Role.SHUFFLER,
            "linking",
            Role.LINKER,
            "log",
            Role.CONTROL,
            "portal",
            Role.GATEWAY,
            "a",
            Role.AGGREGATOR,
            "b",
            Role.AGGREGATOR,
            "c",
            Role.AGGREGATOR);
    admitRequests(prepareNodes("second-log", Role.CONTROL, 2));
    admitRequests(prepareNodes("third-log", Role.CONTROL, 2));
    for (var role : roles.entrySet()) {
      admitRequests(prepareNodes(role.getKey(), role.getValue(), 3));
    }
    installIssuedFiles();
  }

  @Test
  void refusesAnEditAfterWhichNodesCouldNotRun() throws IOException {
    String description = Files.readString(authority.getNetworkFile());
    assertThatThrownBy(() -> admitRequests(prepareNodes("south", Role.SITE, 1)))
        .hasMessageContaining("site south needs two replicas");
    assertThatThrownBy(() ->
            authority.editNetwork(
                editor -> List.of("a-1", "a-2", "a-3").forEach(editor::removeNode)))
        .hasMessageContaining("three organizations");
    assertThatThrownBy(() -> authority.editNetwork(editor -> editor.removeNode("linking-1")))
        .hasMessageContaining("2 linker nodes");
    assertThat(authority.getNetworkFile()).hasContent(description);
    assertThat(authority.getIssuedDirectory().resolve("south-1.pem")).doesNotExist();
  }

  @Test
  void rotatesTheAuthorityWithoutAMomentOfDistrust() throws Exception {
    X509Certificate oldCertificate = loadIdentity("north").getCertificate();
    authority.rotateAuthority();
    installIssuedFiles();
    TlsIdentity unrenewed = loadIdentity("mixing");
    assertThatThrownBy(authority::retireAuthority).hasMessageContaining("north-1");

    for (OrganizationDirectory organization : organizations) {
      admitRequests(organization.requestRenewals());
    }
    installIssuedFiles();
    X509Certificate newCertificate = loadIdentity("north").getCertificate();
    assertThat(loadIdentity("north").getAuthority()).isNotEqualTo(unrenewed.getAuthority());
    checkTrust(unrenewed, newCertificate);
    checkTrust(loadIdentity("mixing"), oldCertificate);

    authority.retireAuthority();
    installIssuedFiles();
    checkTrust(loadIdentity("mixing"), newCertificate);
    assertThatThrownBy(() -> checkTrust(loadIdentity("mixing"), oldCertificate))
        .isInstanceOf(CertificateException.class);
  }

  @Test
  void retiresTheOldAuthorityOnlyOnceEachAdministratorIsRenewedOrRevoked() throws Exception {
    admitRequests(
        new OrganizationDirectory(directory.resolve("portal"))
            .prepareMembers("portal", List.of(), "ada"));
    admitRequests(
        new OrganizationDirectory(directory.resolve("log"))
            .prepareMembers("log", List.of(), "bob"));
    authority.rotateAuthority();
    installIssuedFiles();
    for (OrganizationDirectory organization : organizations) {
      authority.admitMembers(
          RequestFile.readRequests(organization.requestRenewals()).stream()
              .filter(request -> !request.name().equals("bob"))
              .toList(),
          CertificateAuthority.DEFAULT_VALIDITY);
    }

    assertThatThrownBy(authority::retireAuthority).hasMessageContaining("yet: [bob]");

    authority.revokeKey(
        PemFiles.readCertificate(authority.getIssuedDirectory().resolve("bob.pem")));
    authority.retireAuthority();
  }

  @Test
  void certificatesOfARemovedNodeStayRefusedAfterAnotherGetsItsName() throws Exception {
    X509Certificate removedCertificate = loadIdentity("north").getCertificate();
    Path requestFile = directory.resolve("north/north-1/request.yaml");
    authority.editNetwork(editor -> editor.removeNode("north-1"));
    assertThatThrownBy(() -> admitRequests(requestFile))
        .hasMessageContaining("north-1 has the key of a revoked certificate");
    authority.admitMembers(
        List.of(new NodeDirectory(requestFile.getParent()).requestRenewal()),
        CertificateAuthority.DEFAULT_VALIDITY);
    installIssuedFiles();

    checkTrust(loadIdentity("mixing"), loadIdentity("north").getCertificate());
    assertThatThrownBy(() -> checkTrust(loadIdentity("mixing"), removedCertificate))
        .isInstanceOf(CertificateException.class);
  }

  @Test
  void keyOfARevokedAdministratorHasNoValidCertificateAndGetsNoNewOne() throws Exception {
    var portal = new OrganizationDirectory(directory.resolve("portal"));
    Path certificateFile = authority.getIssuedDirectory().resolve("ada.pem");
    admitRequests(portal.prepareMembers("portal", List.of(), "ada"));
    X509Certificate firstCertificate = PemFiles.readCertificate(certificateFile);
    admitRequests(portal.requestRenewals());
    installIssuedFiles();
    X509Certificate renewedCertificate = PemFiles.readCertificate(certificateFile);
    checkTrust(loadIdentity("log"), firstCertificate);

    authority.revokeKey(renewedCertificate);

    assertThatThrownBy(() -> admitRequests(portal.requestRenewals()))
        .hasMessageContaining("ada has the key of a revoked certificate");
    installIssuedFiles();
    admitRequests(portal.requestRenewals());
    assertThat(PemFiles.readCertificate(certificateFile)).isEqualTo(renewedCertificate);
    for (X509Certificate certificate : List.of(firstCertificate, renewedCertificate)) {
      assertThatThrownBy(() -> checkTrust(loadIdentity("log"), certificate))
          .isInstanceOf(CertificateException.class);
    }
  }

  @Test
  void authorityThatIsRestoredFromABackupUndoesNoRevocation() throws Exception {
    String backup = Files.readString(authority.getNetworkFile());
    X509Certificate revoked = loadIdentity("north").getCertificate();
    authority.revokeKey(revoked);
    installIssuedFiles();

    Files.writeString(authority.getNetworkFile(), backup);
    authority.editNetwork(_ -> {});
    authority.editNetwork(_ -> {});
    assertThatThrownBy(this::installIssuedFiles).hasMessageContaining("lacks revoked_certificates");

    Files.writeString(
        authority.getNetworkFile(), Files.readString(directory.resolve("log/network.yaml")));
    authority.editNetwork(_ -> {});
    installIssuedFiles();
    assertThatThrownBy(() -> checkTrust(loadIdentity("log"), revoked))
        .isInstanceOf(CertificateException.class);
  }

  @Test
  void backupFromBeforeAnAdmissionDoesNotCertifyTheRevokedKey() throws Exception {
    Path requestFile = prepareAdministrator("portal", "ada");
    admitRequests(requestFile);
    authority.revokeKey(
        PemFiles.readCertificate(authority.getIssuedDirectory().resolve("ada.pem")));
    deleteIssuedCertificates("ada");

    assertThatThrownBy(() -> admitRequests(requestFile))
        .hasMessageContaining("ada has the key of a revoked certificate");

    admitRequests(prepareAdministrator("log", "bob"));
    assertThat(authority.getIssuedDirectory().resolve("bob.pem")).exists();
  }

  @ExpectedToFail(
      value = "The random serial numbers of release 0.2.0 do not identify a key",
      withExceptions = AssertionError.class)
  @Test
  void backupFromBeforeAnAdmissionByAnEarlierReleaseDoesNotCertifyTheRevokedKey() throws Exception {
    Path requestFile = prepareAdministrator("portal", "ada");
    admitRequests(requestFile);
    X509Certificate issued =
        PemFiles.readCertificate(authority.getIssuedDirectory().resolve("ada.pem"));
    deleteIssuedCertificates("ada");
    var signer =
        CertificateKeys.createSigner(
            PemFiles.readPrivateKey(authority.directory().resolve("ca-key.pem")));
    var earlierCertificate =
        new JcaX509v3CertificateBuilder(
                issued.getIssuerX500Principal(),
                new BigInteger(127, new Random(1)),
                issued.getNotBefore(),
                issued.getNotAfter(),
                issued.getSubjectX500Principal(),
                issued.getPublicKey())
            .build(signer);
    authority.revokeKey(PemFiles.parseCertificate(CertificateKeys.formatPem(earlierCertificate)));

    assertThatThrownBy(() -> admitRequests(requestFile))
        .hasMessageContaining("ada has the key of a revoked certificate");
  }

  @Test
  void administratorKeepsItsCertificateIfAnotherOrganizationRequestsItsName() throws Exception {
    admitRequests(
        new OrganizationDirectory(directory.resolve("portal"))
            .prepareMembers("portal", List.of(), "ada"));
    installIssuedFiles();
    Path installedFile = directory.resolve("portal/profile/certificate.pem");
    X509Certificate first = PemFiles.readCertificate(installedFile);
    Path requestFile =
        new OrganizationDirectory(directory.resolve("log")).prepareMembers("log", List.of(), "ada");

    assertThatThrownBy(() -> admitRequests(requestFile))
        .hasMessageContaining("administrator of portal");

    authority.revokeKey(first);
    admitRequests(requestFile);
    installIssuedFiles();
    assertThat(PemFiles.readCertificate(installedFile)).isEqualTo(first);
    assertThat(directory.resolve("log/profile/certificate.pem"))
        .hasSameTextualContentAs(authority.getIssuedDirectory().resolve("ada.pem"));
  }

  @Test
  void installsTheCertificatesOfEitherOfTwoRenewalRequests() throws Exception {
    var north = new OrganizationDirectory(directory.resolve("north"));
    var firstRequests = RequestFile.readRequests(north.requestRenewals());
    var secondRequests = RequestFile.readRequests(north.requestRenewals());

    for (var requests : List.of(firstRequests, secondRequests)) {
      authority.admitMembers(requests, CertificateAuthority.DEFAULT_VALIDITY);
      installIssuedFiles();
      assertThat(loadIdentity("north").getCertificate())
          .isEqualTo(
              PemFiles.readCertificate(authority.getIssuedDirectory().resolve("north-1.pem")));
    }
  }

  @Test
  void renewsTheRemainingNodesAfterARemoval() throws Exception {
    authority.editNetwork(editor -> editor.removeNode("portal-3"));
    installIssuedFiles();

    Path requestFile = new OrganizationDirectory(directory.resolve("portal")).requestRenewals();

    assertThat(RequestFile.readRequests(requestFile))
        .extracting(MembershipRequest::name)
        .containsExactly("portal-1", "portal-2");
  }

  @Test
  void bothAuthoritiesOfARotationListARevokedCertificateForClients() throws Exception {
    X509Certificate revoked = loadIdentity("north").getCertificate();
    authority.editNetwork(editor -> editor.revokeCertificate(revoked));
    authority.rotateAuthority();
    installIssuedFiles();

    try (var input = Files.newInputStream(directory.resolve("portal/profile/crl.pem"))) {
      assertThat(CertificateFactory.getInstance("X.509").generateCRLs(input))
          .hasSize(2)
          .anyMatch(list -> list.isRevoked(revoked));
    }
  }

  @Test
  void admitsANewSiteOnlyWithAMixDelayWhichLaterRequestsDoNotChange() throws IOException {
    Path requestFile = prepareNodes("undecided", Role.SITE, 2);
    assertThatThrownBy(() -> admitRequests(requestFile)).hasMessageContaining("--mix-delay none");

    admitRequests(organizations.getLast().chooseMixDelay("3600"));
    admitRequests(organizations.getLast().chooseMixDelay("0"));

    NetworkConfig network = NetworkConfig.read(authority.getNetworkFile());
    assertThat(network.getOrganization("undecided").mixDelaySeconds()).isEqualTo(3600);
    assertThat(network.getOrganization("north").mixDelaySeconds()).isNull();
  }

  private Path prepareNodes(String organization, Role role, int count) throws IOException {
    List<NodeDescriptor> nodes = new ArrayList<>();
    for (int number = 1; number <= count; number++) {
      nodes.add(
          new NodeDescriptor(
              organization + "-" + number, role, organization, "127.0.0.1", nextPort));
      nextPort += NodeDescriptor.PORT_COUNT;
    }
    organizations.add(new OrganizationDirectory(directory.resolve(organization)));
    Path requestFile = organizations.getLast().prepareMembers(organization, nodes, null);
    return organization.equals("undecided")
        ? requestFile
        : organizations.getLast().chooseMixDelay("none");
  }

  private Path prepareAdministrator(String organization, String name) throws IOException {
    return new OrganizationDirectory(directory.resolve(organization))
        .prepareMembers(organization, List.of(), name);
  }

  /** Leaves {@code issued} as in a backup from before the admission of {@code member}. */
  private void deleteIssuedCertificates(String member) throws IOException {
    try (var files = Files.newDirectoryStream(authority.getIssuedDirectory(), member + ".*")) {
      for (Path file : files) {
        Files.delete(file);
      }
    }
  }

  private void admitRequests(Path requestFile) throws IOException {
    authority.admitMembers(
        RequestFile.readRequests(requestFile), CertificateAuthority.DEFAULT_VALIDITY);
  }

  private void installIssuedFiles() throws IOException {
    for (OrganizationDirectory organization : organizations) {
      organization.installIssuedFiles(authority.getIssuedDirectory());
    }
  }

  private TlsIdentity loadIdentity(String organization) {
    Path node = directory.resolve(organization).resolve(organization + "-1");
    NetworkConfig network = NetworkConfig.read(node.resolveSibling(Profiles.NETWORK_FILE));
    return new TlsIdentity(
        node.resolve(NodeDirectory.CERTIFICATE_FILE),
        node.resolve(NodeDirectory.PRIVATE_KEY_FILE),
        () -> network);
  }

  private static void checkTrust(TlsIdentity identity, X509Certificate peer)
      throws CertificateException {
    ((X509TrustManager) identity.getTrustManager())
        .checkClientTrusted(new X509Certificate[] {peer}, "EC");
  }
}
