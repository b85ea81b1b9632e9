package org.ruvale.aggregator.session;

import com.google.common.base.Throwables;
import java.nio.file.NoSuchFileException;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.ruvale.admission.AdmittedPlans;
import org.ruvale.config.NetworkConfig;
import org.ruvale.controlclient.ControlClient;
import org.ruvale.controlclient.ControlException;
import org.ruvale.controlclient.EpochNumber;
import org.ruvale.controlclient.NetworkState;
import org.ruvale.controlclient.SitePolicies;
import org.ruvale.engine.ChunkSource;
import org.ruvale.engine.LeasedChunks;
import org.ruvale.engine.LoadedQuery;
import org.ruvale.engine.layout.LayoutCache;
import org.ruvale.engine.layout.Shard;
import org.ruvale.engine.layout.ShardLayout;
import org.ruvale.error.ErrorCode;
import org.ruvale.node.NodeContext;
import org.ruvale.query.CompiledQuery;
import org.ruvale.query.InvalidQueryException;
import org.ruvale.query.schema.DataDictionary;
import org.ruvale.transport.SessionFailure;
import org.ruvale.transport.SessionLinks;
import org.ruvale.wire.AggregatorEvaluateRequest;
import org.ruvale.wire.AggregatorFailure.Kind;
import org.ruvale.wire.AggregatorLease;
import org.ruvale.wire.ControlEpoch;

/** Loads a query and its leases. It trusts the gateway for nothing but the query text. */
public record QueryLoader(NodeContext context, ControlClient control, LayoutCache layouts)
    implements ChunkSource {
  LoadedQuery loadQuery(AggregatorEvaluateRequest request) {
    NetworkConfig network = context.network();
    CompiledQuery query = compileQuery(request, network);
    ControlEpoch epoch = readEpoch(new EpochNumber(request.getEpoch()));
    List<String> sites = NetworkState.filterIncludedSites(epoch, query.plan().sites());
    // Cached shares can answer without the site, so its policy must be applied here too.
    for (String site : sites) {
      if (declinesProject(site, request.getProject(), control::getState, control::readState)) {
        throw SessionFailure.forSite(
            Kind.SITE_DENIED, site, "Site " + site + " declines project " + request.getProject());
      }
    }
    // Cached and standby shares of discarded rows have no values.
    for (String site : sites) {
      if (NetworkState.hasDiscardedRows(
          NetworkState.getWatermark(epoch, site), control.getState().getHead(site))) {
        throw SessionFailure.forSite(
            Kind.SITE_DENIED,
            site,
            "Site " + site + " has lost rows of epoch " + epoch.getNumber());
      }
    }

    return LoadedQuery.create(request, query, epoch, network, context.self());
  }

  @Override
  public LeasedChunks loadChunks(LoadedQuery query, AggregatorLease lease, SessionLinks links) {
    Shard home = new Shard(BitSet.valueOf(lease.getHomeTasks().toByteArray()));
    ShardLayout layout = loadShard(query.epoch(), home, links);
    if (layout.layout().getPersonCount() > query.plan().maxPersonCount()) {
      throw new SessionFailure(
          Kind.INVALID_QUERY,
          "The query's sums can overflow with more than %d persons; narrow its min and max"
              .formatted(query.plan().maxPersonCount()));
    }
    return LeasedChunks.create(
        query, layout, new Shard(BitSet.valueOf(lease.getTasks().toByteArray())));
  }

  /** A refusal ends a paid query, so a linearizable read confirms the watched state's. */
  static boolean declinesProject(
      String site,
      String project,
      Supplier<NetworkState> getWatchedState,
      Supplier<NetworkState> readState) {
    return Stream.of(getWatchedState, readState)
        .noneMatch(state ->
            SitePolicies.allowsProject(SitePolicies.getPolicy(state.get(), site), project));
  }

  private CompiledQuery compileQuery(AggregatorEvaluateRequest request, NetworkConfig network) {
    try {
      return AdmittedPlans.compileQuery(network, request.getQuery(), request.getAdmittedPlan())
          .orElseThrow(() ->
              SessionFailure.forWorker(
                  context.self().name(), "its release or network description gives another plan"));
    } catch (InvalidQueryException e) {
      // The gateway has compiled this text, so another worker can, and a refusal would be final.
      throw SessionFailure.forWorker(
          context.self().name(),
          "its network description rejects the query: "
              + e.getMessage()
              + describeOtherColumns(network.dictionary(), request));
    }
  }

  private static String describeOtherColumns(
      DataDictionary dictionary, AggregatorEvaluateRequest request) {
    List<Integer> digests = request.getAdmittedPlan().getDictionaryDigestsList();
    DataDictionary common = digests.isEmpty() ? dictionary : dictionary.selectDefinitions(digests);
    return dictionary.columns().stream()
        .filter(column -> common.findColumn(column.name()).isEmpty())
        .map(
            column -> ". Its dictionary defines " + column.name() + " otherwise than the gateway's")
        .collect(Collectors.joining());
  }

  /** Shufflers that have lost their files relink into a new epoch; earlier ones stay lost. */
  private ShardLayout loadShard(ControlEpoch epoch, Shard shard, SessionLinks links) {
    try {
      return links.awaitResult(layouts.getShard(epoch, shard));
    } catch (CompletionException e) {
      if (Throwables.getRootCause(e) instanceof NoSuchFileException
          && control.getState().latestEpoch().getNumber() > epoch.getNumber()) {
        throw new SessionFailure(
            Kind.EPOCH_EXPIRED, "No shuffler has the layout of epoch " + epoch.getNumber());
      }
      throw e;
    }
  }

  private ControlEpoch readEpoch(EpochNumber number) {
    try {
      return control.getEpoch(number);
    } catch (ControlException e) {
      if (e.hasCode(ErrorCode.EPOCH_EXPIRED)) {
        throw new SessionFailure(Kind.EPOCH_EXPIRED, e.getError().getMessage());
      }
      throw e;
    }
  }
}
