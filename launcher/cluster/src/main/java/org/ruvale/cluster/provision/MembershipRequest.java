package org.ruvale.cluster.provision;

import com.google.common.primitives.Longs;
import java.nio.file.Path;
import java.security.KeyPair;
import org.bouncycastle.pkcs.jcajce.JcaPKCS10CertificationRequestBuilder;
import org.jspecify.annotations.Nullable;
import org.ruvale.config.ConfigException;
import org.ruvale.config.NodeDescriptor;
import org.ruvale.config.PrivacyLimits;
import org.ruvale.config.Role;
import org.ruvale.security.OrganizationKeys;
import org.ruvale.security.Principal;
import org.ruvale.security.SecretFiles;

/**
 * What an organization sends to the network's authority to get a certificate. It holds no secret.
 * An administrator's request has no host, port or organization key.
 *
 * @param mixDelay a new site's choice, as for {@link #parseMixDelay}; null if it has made none
 */
public record MembershipRequest(
    int formatVersion,
    String name,
    Role role,
    String organization,
    @Nullable String host,
    @Nullable Integer port,
    @Nullable String organizationPublicKey,
    @Nullable String mixDelay,
    String signingRequest) {
  public static final int FORMAT_VERSION = 2;
  private static final String NO_MIX_DELAY = "none";

  /** Returns the seconds of a site's choice, which is a number or {@code none}; null for none. */
  public static @Nullable Long parseMixDelay(String choice) {
    if (choice.equals(NO_MIX_DELAY)) {
      return null;
    }
    Long seconds = Longs.tryParse(choice);
    if (seconds == null) {
      throw new IllegalArgumentException(
          "the mix delay is '%s'; expected seconds, or %s".formatted(choice, NO_MIX_DELAY));
    }
    PrivacyLimits.checkDelay("the mix delay", seconds);
    return seconds;
  }

  /** Returns this request with the mix delay {@code choice}, if it is a site replica's. */
  public MembershipRequest withMixDelay(@Nullable String choice) {
    return choice == null || role != Role.SITE
        ? this
        : new MembershipRequest(
            FORMAT_VERSION,
            name,
            role,
            organization,
            host,
            port,
            organizationPublicKey,
            choice,
            signingRequest);
  }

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
        null,
        createSigningRequest(Principal.fromNode(node), privateKeyFile));
  }

  /** Creates a private key in {@code privateKeyFile} and the request that certifies it. */
  public static MembershipRequest createForAdmin(
      String name, String organization, Path privateKeyFile) {
    String signingRequest =
        createSigningRequest(new Principal(name, Role.ADMIN, organization), privateKeyFile);
    return new MembershipRequest(
        FORMAT_VERSION, name, Role.ADMIN, organization, null, null, null, null, signingRequest);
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
