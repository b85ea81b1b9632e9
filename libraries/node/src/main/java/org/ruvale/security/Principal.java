package org.ruvale.security;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.security.cert.X509Certificate;
import javax.naming.InvalidNameException;
import javax.naming.ldap.LdapName;
import javax.security.auth.x500.X500Principal;
import org.ruvale.config.NetworkValidator;
import org.ruvale.config.NodeDescriptor;
import org.ruvale.config.Role;

/**
 * The identity that a certificate's subject states: CN is the name, OU the role, O the operator.
 */
public record Principal(String name, Role role, String organization) {
  /** Every call and every streamed message looks up its peer. */
  private static final Cache<X500Principal, Principal> PRINCIPALS =
      CacheBuilder.newBuilder().maximumSize(4096).build();

  public Principal {
    NetworkValidator.validateName(name);
    NetworkValidator.validateName(organization);
  }

  public static Principal fromNode(NodeDescriptor node) {
    return new Principal(node.name(), node.role(), node.organization());
  }

  public static Principal fromCertificate(X509Certificate certificate) {
    return PRINCIPALS
        .asMap()
        .computeIfAbsent(certificate.getSubjectX500Principal(), Principal::fromSubject);
  }

  public static Principal fromSubject(X500Principal subject) {
    return new Principal(
        getAttribute(subject, "CN"),
        Role.parseLabel(getAttribute(subject, "OU")),
        getAttribute(subject, "O"));
  }

  public X500Principal toSubject() {
    return new X500Principal("CN=%s,OU=%s,O=%s".formatted(name, role.getLabel(), organization));
  }

  private static String getAttribute(X500Principal subject, String type) {
    try {
      return new LdapName(subject.getName())
          .getRdns().stream()
              .filter(attribute -> attribute.getType().equals(type))
              .map(attribute -> attribute.getValue().toString())
              .findFirst()
              .orElseThrow(() -> new IllegalArgumentException(subject + " has no " + type));
    } catch (InvalidNameException e) {
      throw new IllegalArgumentException("invalid certificate subject " + subject, e);
    }
  }
}
