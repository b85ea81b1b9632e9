package org.ruvale.admission;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Optional;
import org.ruvale.config.NetworkConfig;
import org.ruvale.config.PrivacyLimits;
import org.ruvale.config.Role;
import org.ruvale.controlclient.AdmissionTickets;
import org.ruvale.controlclient.Budget;
import org.ruvale.controlclient.EventTypes;
import org.ruvale.controlclient.NetworkState;
import org.ruvale.query.CompiledQuery;
import org.ruvale.query.Pricing;
import org.ruvale.query.QueryCompiler;
import org.ruvale.query.QuerySettings;
import org.ruvale.wire.AggregatorAdmittedPlan;
import org.ruvale.wire.ControlBudget;
import org.ruvale.wire.ControlProject;
import org.ruvale.wire.ControlQuery;
import tools.jackson.databind.JsonNode;

/**
 * Compiles an admitted query again. A debit pays for one plan, since another plan has other noise.
 * The sites, columns and limits of the admission still apply, unless the network's limits are now
 * stricter.
 */
public final class AdmittedPlans {
  public static final int DEFAULT_BATCH_SLOT_COUNT = 1 << 20;

  private AdmittedPlans() {}

  /** Returns the aggregators' network setting {@code batch_slot_count}. */
  public static int getBatchSlotCount(NetworkConfig network) {
    JsonNode settings = network.settings().get(Role.AGGREGATOR.getLabel());
    return settings == null
        ? DEFAULT_BATCH_SLOT_COUNT
        : settings.path("batch_slot_count").asInt(DEFAULT_BATCH_SLOT_COUNT);
  }

  /** Returns the settings under which all roles compile a query to one plan. */
  public static QuerySettings getQuerySettings(NetworkConfig network) {
    PrivacyLimits privacy = network.privacy();
    return new QuerySettings(
        network.dictionary(),
        network.sites(),
        privacy.maxQueryEpsilon(),
        privacy.queryDelta(),
        privacy.minCellSize());
  }

  /** Returns the settings under which a gateway compiles a new query. */
  public static QuerySettings getQuerySettings(NetworkConfig network, NetworkState state) {
    return getQuerySettings(network).withDictionary(EventTypes.getDictionary(network, state));
  }

  public static Pricing getPricing(ControlProject project) {
    Budget total = Budget.fromMessage(project.getTotal());
    return Pricing.ofProject(total.epsilon(), total.rho());
  }

  /** Returns the digests of all columns that workers may request for {@code query}. */
  public static List<ByteString> listColumnDigests(CompiledQuery query) {
    return query.plan().columns().stream()
        .map(column -> AdmissionTickets.hashColumn(column.text()))
        .toList();
  }

  public static ByteString getDigest(CompiledQuery compiled) {
    return ByteString.copyFrom(compiled.plan().digest().asBytes());
  }

  public static AggregatorAdmittedPlan fromQuery(ControlQuery query) {
    return AggregatorAdmittedPlan.newBuilder()
        .setDigest(query.getPlanDigest())
        .setSiteCount(query.getSiteCount())
        .setMinCellSize(query.getMinCellSize())
        .setDelta(query.getCost().getDelta())
        .setEpsilon(query.getCost().getEpsilon())
        .setRho(query.getCost().getRho())
        .addAllDictionaryDigests(query.getDictionaryDigestsList())
        .build();
  }

  /** Returns nothing if {@code text} now has another plan; an empty {@code plan} accepts any. */
  public static Optional<CompiledQuery> compileQuery(
      NetworkConfig network, String text, AggregatorAdmittedPlan plan) {
    QuerySettings settings = getQuerySettings(network);
    Pricing pricing = Pricing.DEFAULT;
    if (plan.getSiteCount() > 0) {
      Budget cost =
          Budget.fromMessage(
              ControlBudget.newBuilder()
                  .setEpsilon(plan.getEpsilon())
                  .setDelta(plan.getDelta())
                  .setRho(plan.getRho())
                  .build());
      pricing = Pricing.ofAdmittedCost(cost.epsilon(), cost.rho());
      settings =
          new QuerySettings(
              settings.dictionary(),
              settings.sites().stream().limit(plan.getSiteCount()).toList(),
              settings.maxEpsilon(),
              settings.delta().min(cost.toCost().delta()),
              Math.max(settings.minCellSize(), plan.getMinCellSize()));
    }
    if (plan.getDictionaryDigestsCount() > 0) {
      settings =
          settings.withDictionary(
              network.dictionary().selectDefinitions(plan.getDictionaryDigestsList()));
    }
    return Optional.of(new QueryCompiler(settings).compile(text, pricing))
        .filter(
            compiled -> plan.getDigest().isEmpty() || plan.getDigest().equals(getDigest(compiled)));
  }
}
