package org.ruvale.engine;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.ruvale.circuit.QueryCircuit;
import org.ruvale.config.Committee;
import org.ruvale.config.NetworkConfig;
import org.ruvale.config.NodeDescriptor;
import org.ruvale.engine.column.Column;
import org.ruvale.engine.schedule.QueryAge;
import org.ruvale.node.CommitteeTerms;
import org.ruvale.query.CompiledQuery;
import org.ruvale.query.plan.Plan;
import org.ruvale.wire.AggregatorEvaluateRequest;
import org.ruvale.wire.ControlEpoch;
import org.ruvale.wire.ControlWatermark;

/**
 * A query, as this worker has derived it from its text and from control.
 *
 * @param watermarks of the required sites that have rows
 * @param excludedSites the positions of the other sites that have rows
 * @param digest equal on all workers of the attempt, or else it fails
 */
public record LoadedQuery(
    AggregatorEvaluateRequest request,
    Committee committee,
    Plan plan,
    ControlEpoch epoch,
    CompiledQuery compiled,
    QueryCircuit circuit,
    List<Column> columns,
    List<ControlWatermark> watermarks,
    BitSet excludedSites,
    ByteString digest) {
  public static LoadedQuery create(
      AggregatorEvaluateRequest request,
      CompiledQuery compiled,
      ControlEpoch epoch,
      NetworkConfig network,
      NodeDescriptor self) {
    Committee committee = Assignment.getCommittee(request, self, network);
    Plan plan = compiled.plan();
    List<ControlWatermark> watermarks = new ArrayList<>();
    BitSet excludedSites = new BitSet();
    for (ControlWatermark site : epoch.getWatermarksList()) {
      if (site.getRowCount() > 0 && !site.getExcluded()) {
        if (plan.sites().contains(site.getSite())) {
          watermarks.add(site);
        } else {
          excludedSites.set(network.getSitePosition(site.getSite()));
        }
      }
    }
    HashCode digest =
        Hashing.sha256()
            .newHasher()
            .putBytes(plan.digest().asBytes())
            .putLong(epoch.getNumber())
            .putBytes(epoch.getContentDigest().toByteArray())
            .putString(excludedSites.toString(), UTF_8)
            .putBytes(request.toByteArray())
            .hash();
    return new LoadedQuery(
        request,
        committee,
        plan,
        epoch,
        compiled,
        new QueryCircuit(plan, committee.getPartyIndex(self.organization())),
        plan.columns().stream().map(Column::create).toList(),
        List.copyOf(watermarks),
        excludedSites,
        ByteString.copyFrom(digest.asBytes()));
  }

  /** Returns a digest of this query, {@code command} and {@code context}. */
  ByteString extendDigest(MessageLite command, byte[] context) {
    return ByteString.copyFrom(
        Hashing.sha256()
            .hashBytes(Bytes.concat(digest.toByteArray(), context, command.toByteArray()))
            .asBytes());
  }

  /** Returns whether the attempt only fills the slice caches of a spare committee. */
  public static boolean isCacheFill(AggregatorEvaluateRequest request) {
    return request.getCommittee().getTerm() == CommitteeTerms.SPARE;
  }

  boolean hasFits() {
    return !plan.tabulation().fits().isEmpty();
  }

  QueryAge getAge() {
    return QueryAge.create(
        request.getStartMillis(), request.getBackground(), request.getAttemptId());
  }
}
