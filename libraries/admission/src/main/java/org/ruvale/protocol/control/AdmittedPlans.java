package org.ruvale.protocol.control;

import com.google.protobuf.ByteString;
import java.math.BigDecimal;
import java.util.Optional;
import org.ruvale.protocol.config.NetworkConfig;
import org.ruvale.protocol.wire.AggregatorAdmittedPlan;
import org.ruvale.protocol.wire.ControlQuery;
import org.ruvale.query.CompiledQuery;
import org.ruvale.query.QueryCompiler;
import org.ruvale.query.QuerySettings;

/**
 * Compiles an admitted query again. A debit pays for one plan, since another plan has other noise.
 * The sites and limits of the admission still apply, unless the network's limits are now stricter.
 */
public final class AdmittedPlans {
  private AdmittedPlans() {}

  public static ByteString getDigest(CompiledQuery compiled) {
    return ByteString.copyFrom(compiled.plan().digest().asBytes());
  }

  public static AggregatorAdmittedPlan fromQuery(ControlQuery query) {
    return AggregatorAdmittedPlan.newBuilder()
        .setDigest(query.getPlanDigest())
        .setSiteCount(query.getSiteCount())
        .setMinCellSize(query.getMinCellSize())
        .setDelta(query.getCost().getDelta())
        .build();
  }

  /** Returns nothing if {@code text} now has another plan; an empty {@code plan} accepts any. */
  public static Optional<CompiledQuery> compileQuery(
      NetworkConfig network, String text, AggregatorAdmittedPlan plan) {
    QuerySettings settings = network.getQuerySettings();
    if (plan.getSiteCount() > 0) {
      settings =
          new QuerySettings(
              settings.dictionary(),
              settings.sites().stream().limit(plan.getSiteCount()).toList(),
              settings.maxEpsilon(),
              settings.delta().min(new BigDecimal(plan.getDelta())),
              Math.max(settings.minCellSize(), plan.getMinCellSize()));
    }
    return Optional.of(new QueryCompiler(settings).compile(text))
        .filter(
            compiled -> plan.getDigest().isEmpty() || plan.getDigest().equals(getDigest(compiled)));
  }
}
