package org.ruvale.cluster.provision;

import java.io.IOException;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.ruvale.config.AggregatorOperators;
import org.ruvale.config.Committee;
import org.ruvale.config.ConfigException;
import org.ruvale.config.NetworkConfig;
import org.ruvale.config.NodeDescriptor;
import org.ruvale.config.Organization;
import org.ruvale.config.Role;
import org.ruvale.query.schema.DataDictionary;
import org.ruvale.security.PemFiles;

/** Builds the next version of a network description. */
public final class NetworkEditor {
  private final NetworkConfig base;
  private String caCertificate;
  private DataDictionary dictionary;
  private final Set<String> revokedCertificates;
  private @Nullable String revocationLists;
  private final List<Organization> organizations;
  private final List<String> sites;
  private final List<String> aggregatorOperators;
  private final Map<String, Integer> shareIndexes;
  private final List<NodeDescriptor> nodes;

  public NetworkEditor(NetworkConfig base) {
    this.base = base;
    caCertificate = base.caCertificate();
    dictionary = base.dictionary();
    revokedCertificates = new LinkedHashSet<>(base.revokedCertificates());
    revocationLists = base.revocationLists();
    organizations = new ArrayList<>(base.organizations());
    sites = new ArrayList<>(base.sites());
    aggregatorOperators = new ArrayList<>(base.aggregatorOperators());
    shareIndexes = new TreeMap<>(base.getLaterShareIndexes());
    nodes = new ArrayList<>(base.nodes());
  }

  /** Adds the requesting node, or updates its address when it renews its certificate. */
  public void admitNode(MembershipRequest request) {
    NodeDescriptor node = request.toNode();
    admitOrganization(request);
    int index = nodes.stream().map(NodeDescriptor::name).toList().indexOf(node.name());
    if (index < 0) {
      nodes.add(node);
    } else if (nodes.get(index).role() == node.role()
        && nodes.get(index).organization().equals(node.organization())) {
      nodes.set(index, node);
    } else {
      throw new ConfigException(
          "node " + node.name() + " exists with another role or organization");
    }
    if (node.role() == Role.SITE && !sites.contains(node.organization())) {
      sites.add(node.organization());
    }
    if (node.role() == Role.AGGREGATOR && !aggregatorOperators.contains(node.organization())) {
      if (aggregatorOperators.size() >= Committee.SIZE) {
        shareIndexes.put(node.organization(), getOperators().chooseShareIndex());
      }
      aggregatorOperators.add(node.organization());
    }
  }

  public void removeNode(String name) {
    nodes.remove(base.getNode(name));
  }

  /** Removes all workers of {@code operator}. Its other nodes stay. */
  public void retireOperator(String operator) {
    List<String> active = getOperators().listActive();
    if (!active.contains(operator)) {
      throw new ConfigException(
          "%s runs no aggregator node; the operators are %s".formatted(operator, active));
    }
    if (active.size() <= Committee.SIZE) {
      throw new ConfigException(
          "queries need three operators: admit a fourth before you retire " + operator);
    }
    nodes.removeAll(base.getNodes(Role.AGGREGATOR, operator));
  }

  private AggregatorOperators getOperators() {
    return new AggregatorOperators(aggregatorOperators, shareIndexes, nodes);
  }

  /** Replaces the dictionary by one that {@code extend} derives from the current description. */
  public void editDictionary(Function<NetworkConfig, DataDictionary> extend) {
    dictionary = extend.apply(base);
  }

  public void revokeCertificate(X509Certificate certificate) {
    revokedCertificates.add(certificate.getSerialNumber().toString(16));
  }

  /** Replaces the clients' revocation lists with one from each of {@code authorities}. */
  void signRevocationLists(List<CertificateAuthority> authorities) throws IOException {
    StringBuilder lists = new StringBuilder();
    for (CertificateAuthority authority : authorities) {
      lists.append(authority.signRevocationList(revokedCertificates));
    }
    revocationLists = revokedCertificates.isEmpty() ? null : lists.toString();
  }

  /** Trusts the authority {@code pem} beside the current one, and issues with it from now on. */
  void addAuthority(String pem) {
    if (PemFiles.parseCertificates(caCertificate).size() > 1) {
      throw new ConfigException(
          "finish the last rotation with 'ruvale network retire-authority' first");
    }
    caCertificate = pem + caCertificate;
  }

  void retireOldAuthority() {
    caCertificate = CertificateKeys.formatPem(PemFiles.parseCertificate(caCertificate));
  }

  public NetworkConfig build() {
    return new NetworkConfig(
        NetworkConfig.FORMAT_VERSION,
        base.version() + 1,
        caCertificate,
        List.copyOf(revokedCertificates),
        revocationLists,
        List.copyOf(organizations),
        List.copyOf(sites),
        List.copyOf(aggregatorOperators),
        shareIndexes.isEmpty() ? null : new TreeMap<>(shareIndexes),
        NetworkConfig.computeOrderChecksum(sites, aggregatorOperators, shareIndexes),
        List.copyOf(nodes),
        dictionary,
        base.privacy(),
        base.linkage(),
        base.settings());
  }

  /** Records the mix delay that {@code site} has chosen for its admission; null for none. */
  void setMixDelay(String site, @Nullable Long seconds) {
    organizations.replaceAll(existing ->
        existing.name().equals(site)
            ? new Organization(site, existing.publicKey(), seconds)
            : existing);
  }

  private void admitOrganization(MembershipRequest request) {
    if (request.organizationPublicKey() == null) {
      throw new ConfigException(
          "the request of node " + request.name() + " needs organization_public_key");
    }
    var organization =
        new Organization(request.organization(), request.organizationPublicKey(), null);
    if (organizations.stream()
        .anyMatch(existing ->
            existing.name().equals(organization.name())
                && existing.publicKey().equals(organization.publicKey()))) {
      return;
    }
    for (Organization existing : organizations) {
      if (existing.name().equals(organization.name())) {
        throw new ConfigException(
            "node %s was made with another organization key than the other nodes of %s"
                .formatted(request.name(), organization.name()));
      }
      if (existing.publicKey().equals(organization.publicKey())) {
        throw new ConfigException(
            "organizations %s and %s must not share a key"
                .formatted(existing.name(), organization.name()));
      }
    }
    organizations.add(organization);
  }
}
