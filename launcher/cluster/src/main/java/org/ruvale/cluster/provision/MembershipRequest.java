package org.ruvale.cluster.provision;

import java.nio.file.Path;
import java.security.KeyPair;
import org.bouncycastle.pkcs.jcajce.JcaPKCS10CertificationRequestBuilder;
import org.jspecify.annotations.Nullable;
import org.ruvale.config.ConfigException;
import org.ruvale.config.NodeDescriptor;
import org.ruvale.config.Role;
import org.ruvale.security.OrganizationKeys;
import org.ruvale.security.Principal;
import org.ruvale.security.SecretFiles;

/**
 * What an organization sends to the network's authority to get a certificate. It holds no secret.
 * An administrator's request has no host, port or organization key.
 */
public record MembershipRequest(
    int formatVersion,
    String name,
    Role role,
    String organization,
    @Nullable String host,
    @Nullable Integer port,
    @Nullable String organizationPublicKey,
    String signingRequest) {
  public static final int FORMAT_VERSION = 1;

  /** Creates a private key in {@code privateKeyFile} and the request that certifies it. */
  public static MembershipRequest createForNode(
      NodeDescriptor node, OrganizationKeys keys, Path privateKeyFile) {
    return new MembershipRequest(
        FORMAT_VERSION,
        node.name(),
        node.role(),
        node.organization(),
        node.host(),
        node.port(),
        keys.getPublicKey(),
        createSigningRequest(Principal.fromNode(node), privateKeyFile));
  }

  /** Creates a private key in {@code privateKeyFile} and the request that certifies it. */
  public static MembershipRequest createForAdmin(
      String name, String organization, Path privateKeyFile) {
    String signingRequest =
        createSigningRequest(new Principal(name, Role.ADMIN, organization), privateKeyFile);
    return new MembershipRequest(
        FORMAT_VERSION, name, Role.ADMIN, organization, null, null, null, signingRequest);
  }

  public Principal toPrincipal() {
    return new Principal(name, role, organization);
  }

  NodeDescriptor toNode() {
    if (host == null || port == null) {
      throw new ConfigException("the request of node " + name + " needs host and port");
    }
    return new NodeDescriptor(name, role, organization, host, port);
  }

  private static String createSigningRequest(Principal principal, Path privateKeyFile) {
    KeyPair keys = CertificateKeys.generateKeyPair();
    SecretFiles.create(privateKeyFile, CertificateKeys.formatPrivateKey(keys.getPrivate()));
    return CertificateKeys.formatPem(
        new JcaPKCS10CertificationRequestBuilder(principal.toSubject(), keys.getPublic())
            .build(CertificateKeys.createSigner(keys.getPrivate())));
  }
}
