package org.ruvale.verification.history;

import com.google.common.base.Ascii;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.ruvale.config.NetworkConfig;
import org.ruvale.config.NodeDescriptor;
import org.ruvale.config.Role;

/** The kinds of organization that an outage can hit, and what must go on without each. */
enum OrganizationKind {
  SITE(Role.SITE),
  STANDBY_SITE(Role.SITE),
  AGGREGATOR(Role.AGGREGATOR),
  SHUFFLER(Role.SHUFFLER),
  LINKER(Role.LINKER),
  CONTROL(Role.CONTROL),
  GATEWAY(Role.GATEWAY);

  /** Fewer sites need not cover each other's batches once a site with a large share is silent. */
  static final int MIN_COVERING_SITE_COUNT = 4;

  private final Role role;

  OrganizationKind(Role role) {
    this.role = role;
  }

  Role getRole() {
    return role;
  }

  String getLabel() {
    return Ascii.toLowerCase(name()).replace('_', '-');
  }

  List<String> listOrganizations(NetworkConfig network, List<String> standbySites) {
    return network.getNodes(role).stream()
        .map(NodeDescriptor::organization)
        .distinct()
        .filter(name -> role != Role.SITE || standbySites.contains(name) == (this == STANDBY_SITE))
        .toList();
  }

  /** Returns what docs/design/failures.md promises while one such organization is down. */
  Set<Event.Outage.Service> listServices(NetworkConfig network, List<String> standbySites) {
    Set<Event.Outage.Service> services = EnumSet.allOf(Event.Outage.Service.class);
    boolean lacksCommittee = this == AGGREGATOR && network.getOperators().listActive().size() == 3;
    if (this == SITE || lacksCommittee) {
      services.remove(Event.Outage.Service.QUERIES_OF_ALL_SITES);
    }
    if (lacksCommittee) {
      services.remove(Event.Outage.Service.QUERIES);
    }
    int silentSiteCount = role == Role.SITE ? 1 : lacksCommittee ? standbySites.size() : 0;
    boolean lacksCover =
        silentSiteCount > 0 && network.sites().size() - silentSiteCount < MIN_COVERING_SITE_COUNT;
    if (lacksCover) {
      services.remove(Event.Outage.Service.ACKNOWLEDGEMENTS);
    }
    if (lacksCover || this == LINKER) {
      services.remove(Event.Outage.Service.EPOCHS);
    }
    return services;
  }
}
