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
    int sendingSiteCount =
        network.sites().size() - (role == Role.SITE ? 1 : lacksCommittee ? standbySites.size() : 0);
    // The batches of one site alone find no cover.
    if (sendingSiteCount < 2) {
      services.remove(Event.Outage.Service.ACKNOWLEDGEMENTS);
    }
    if (sendingSiteCount < 2 || this == LINKER) {
      services.remove(Event.Outage.Service.EPOCHS);
    }
    return services;
  }
}
