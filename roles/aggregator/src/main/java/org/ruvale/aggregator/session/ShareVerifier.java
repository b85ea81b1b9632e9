package org.ruvale.aggregator.session;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.ruvale.aggregator.column.ChunkShare;
import org.ruvale.aggregator.column.RowShareStore;
import org.ruvale.aggregator.column.SiteContribution;
import org.ruvale.engine.TripleChannel;
import org.ruvale.engine.column.Column;
import org.ruvale.mpc.party.CorruptShareException;
import org.ruvale.mpc.party.Peer;
import org.ruvale.transport.SessionFailure;
import org.ruvale.wire.AggregatorFailure;

/** Checks a lease's shares against their checksums and against the other holder's. */
record ShareVerifier(RowShareStore store) {
  /**
   * Checks each share against its site's checksum, also if it was cached. Two shares give the value
   * only if they have the same mask, so their holders also compare the chunk ids.
   */
  void verifyShares(FetchedShares shares, TripleChannel channel) {
    List<SiteContribution> contributions = shares.contributions();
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
