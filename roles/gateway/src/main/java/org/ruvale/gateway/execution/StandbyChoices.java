package org.ruvale.gateway.execution;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.ruvale.wire.AggregatorFailure;
import org.ruvale.wire.AggregatorFailure.Kind;

/**
 * Chooses for each attempt of a query between a site and its standby shares. Once one of them has
 * failed, the query tries the other, whatever the workers report.
 */
final class StandbyChoices {
  private final Map<String, Boolean> usesSharesBySite = new HashMap<>();

  /** Returns the next attempt's standby sites. {@code reportedSites} are the workers' choice. */
  List<String> listSites(Set<String> reportedSites) {
    return Stream.concat(reportedSites.stream(), usesSharesBySite.keySet().stream())
        .filter(site -> usesSharesBySite.getOrDefault(site, true))
        .distinct()
        .sorted()
        .toList();
  }

  /** Returns whether {@code failure} leaves an untried source, so that no delay should follow. */
  boolean recordFailure(AggregatorFailure failure) {
    return failure.getKind() == Kind.SITE_UNAVAILABLE
        && usesSharesBySite.put(failure.getSite(), failure.getHasStandbyShares()) == null
        && failure.getHasStandbyShares();
  }
}
