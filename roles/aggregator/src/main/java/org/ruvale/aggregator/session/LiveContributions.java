package org.ruvale.aggregator.session;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.ruvale.aggregator.column.ChunkShare;
import org.ruvale.aggregator.column.RowShareStore;
import org.ruvale.aggregator.column.ShareRequest;
import org.ruvale.aggregator.column.SiteContribution;
import org.ruvale.engine.LeasedChunks;
import org.ruvale.engine.TripleChannel;
import org.ruvale.engine.column.Column;
import org.ruvale.mpc.party.CorruptShareException;
import org.ruvale.mpc.party.Peer;
import org.ruvale.transport.SessionFailure;
import org.ruvale.wire.AggregatorFailure;
import org.ruvale.wire.ControlWatermark;

/** Shares that the sites compute on request, checked against the other holder's. */
public record LiveContributions(RowShareStore store) {
  /** Starts {@link RowShareStore#requestContributions} for the columns that this operator holds. */
  public List<CompletableFuture<SiteContribution>> requestContributions(
      LeasedChunks leased,
      List<ControlWatermark> watermarks,
      List<Column> heldColumns,
      Runnable checkActive) {
    return store.requestContributions(
        new ShareRequest(leased.query().request(), watermarks, heldColumns, checkActive));
  }

  /**
   * Checks each share against its site's checksum, also if it was cached. Two shares give the value
   * only if they have the same mask, so their holders also compare the chunk ids.
   *
   * @param contributions those of {@code shares} that came from the sites
   */
  void verifyShares(
      FetchedShares shares, List<SiteContribution> contributions, TripleChannel channel) {
    List<Column> heldColumns = shares.heldColumns();
    if (!contributions.stream()
        .flatMap(site -> site.chunksByColumn().stream())
        .flatMap(List::stream)
        .allMatch(ChunkShare::isIntact)) {
      heldColumns.forEach(store::invalidateColumn);
      throw new CorruptShareException("a site's share differs from its checksum");
    }
    Map<Integer, List<ByteString>> digestsBySite = new TreeMap<>();
    contributions.forEach(site -> digestsBySite.put(site.sitePosition(), site.listChunkDigests()));
    for (ForwardedSite site : shares.forwardedSites()) {
      digestsBySite.put(
          site.sitePosition(), heldColumns.stream().map(site.chunkDigests()::get).toList());
    }
    byte[][] digests = new byte[Peer.values().length][];
    for (Peer peer : Peer.values()) {
      Hasher hasher = Hashing.sha256().newHasher();
      for (int i = 0; i < heldColumns.size(); i++) {
        if (heldColumns.get(i).absentParty() != peer.getIndex(channel.getPartyIndex())) {
          for (List<ByteString> siteDigests : digestsBySite.values()) {
            hasher.putBytes(siteDigests.get(i).toByteArray());
          }
        }
      }
      digests[peer.ordinal()] = hasher.hash().asBytes();
      channel.getControlLink().getStream(peer).sendMessage(digests[peer.ordinal()]);
    }
    for (Peer peer : Peer.values()) {
      byte[] peerDigest = channel.getControlLink().getStream(peer).receiveMessage();
      if (!Arrays.equals(digests[peer.ordinal()], peerDigest)) {
        heldColumns.forEach(store::invalidateColumn);
        throw new SessionFailure(
            AggregatorFailure.newBuilder()
                .setMessage("Two operators hold unrelated shares of a chunk")
                .setHasUnrelatedShares(true)
                .build());
      }
    }
  }
}
