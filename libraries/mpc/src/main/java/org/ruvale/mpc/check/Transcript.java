package org.ruvale.mpc.check;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.ToLongFunction;
import java.util.zip.CRC32C;
import org.ruvale.mpc.circuit.SharedArrayPool;
import org.ruvale.mpc.party.CorruptShareException;
import org.ruvale.mpc.party.Link;
import org.ruvale.mpc.party.PairKeys;
import org.ruvale.mpc.party.Party;
import org.ruvale.mpc.party.Peer;
import org.ruvale.mpc.party.Syndrome;

/**
 * One party's run of a deterministic protocol: its keys, the bytes that it received, and a digest
 * of its messages and result. Replays need no communication, and may run concurrently.
 */
public final class Transcript<R> {
  /** A block fits the first-level cache. */
  private static final int BLOCK_BYTES = 16 << 10;

  /** The bytes of one batch of the largest size. */
  private static final long MAX_IDLE_BYTES =
      Math.min(32L << 20, Runtime.getRuntime().maxMemory() / 64);

  private static final SharedArrayPool<byte[]> BLOCKS =
      new SharedArrayPool<>(byte[]::new, block -> block.length, MAX_IDLE_BYTES);

  private final int partyIndex;
  private final Peer reshareTarget;
  private final PairKeys keys;
  private final Function<Party, R> protocol;
  private final ToLongFunction<R> digestResult;
  private final List<byte[]> blocks = new ArrayList<>();
  private long receivedByteCount;
  private long digest;

  /**
   * Draws the keys of the run from the streams of {@code party}.
   *
   * @param protocol must not change its inputs
   */
  public Transcript(Party party, Function<Party, R> protocol, ToLongFunction<R> digestResult) {
    this.protocol = protocol;
    this.digestResult = digestResult;
    partyIndex = party.getIndex();
    reshareTarget = party.getReshareTarget();
    keys = new PairKeys(drawKey(party, Peer.NEXT), drawKey(party, Peer.PREVIOUS));
  }

  /**
   * Runs the protocol, once. The syndrome of {@code party} gets the protocol's own checks, and the
   * comparison of each stream's bytes between its sender and its receiver.
   */
  public R recordRun(Party party) {
    return recordRun(party, _ -> {});
  }

  /** {@code checkPrefix} gets the digest of the run so far, before each opening is verified. */
  R recordRun(Party party, LongConsumer checkPrefix) {
    var link = new RecordingLink(party, checkPrefix);
    R result = protocol.apply(link.nested);
    party.flush();
    digest = link.digestRun(digestResult.applyAsLong(result));
    link.addChecks();
    return result;
  }

  /** Runs the protocol again, and returns zero if it has the recorded messages and result. */
  public long replayRun() {
    return replayRun(_ -> {});
  }

  /** {@code checkPrefix} gets the same digests as that of {@link #recordRun}. */
  long replayRun(LongConsumer checkPrefix) {
    var link = new ReplayingLink();
    R result =
        protocol.apply(createParty(link, share -> checkPrefix.accept(link.digestRun(share))));
    return link.digestRun(digestResult.applyAsLong(result)) ^ digest;
  }

  /** Recycles the memory. No replay may follow. */
  void releaseBlocks() {
    blocks.forEach(BLOCKS::release);
    blocks.clear();
  }

  private Party createParty(Link link, LongConsumer openingCheck) {
    Party party = new Party(partyIndex, link, keys, openingCheck);
    party.setReshareTarget(reshareTarget);
    return party;
  }

  private static byte[] drawKey(Party party, Peer peer) {
    byte[] key = new byte[PairKeys.KEY_BYTES];
    party.getPrg(peer).fill(key, 0, key.length);
    return key;
  }

  private static int countBlockBytes(long position, long maxByteCount) {
    return (int) Math.min(maxByteCount, BLOCK_BYTES - position % BLOCK_BYTES);
  }

  /** Keeps a checksum of the bytes that are sent to each peer. */
  private abstract static class DigestingLink implements Link {
    private final CRC32C sentToNext = new CRC32C();
    private final CRC32C sentToPrevious = new CRC32C();
    private final byte[] buffer = new byte[BLOCK_BYTES / 2];

    @Override
    public void send(Peer peer, MemorySegment bytes) {
      for (long done = 0; done < bytes.byteSize(); done += buffer.length) {
        int length = (int) Math.min(buffer.length, bytes.byteSize() - done);
        MemorySegment.copy(bytes, JAVA_BYTE, done, buffer, 0, length);
        getSent(peer).update(buffer, 0, length);
      }
    }

    CRC32C getSent(Peer peer) {
      return peer == Peer.NEXT ? sentToNext : sentToPrevious;
    }

    long digestRun(long valueDigest) {
      long messages = sentToNext.getValue() << Integer.SIZE | sentToPrevious.getValue();
      return Syndrome.chainDigest(messages, valueDigest);
    }
  }

  private final class RecordingLink extends DigestingLink {
    final Party nested;
    private final Party party;
    private final CRC32C receivedFromNext = new CRC32C();
    private final CRC32C receivedFromPrevious = new CRC32C();

    RecordingLink(Party party, LongConsumer checkPrefix) {
      this.party = party;
      nested =
          createParty(
              this,
              shareDigest -> {
                party.flush();
                checkPrefix.accept(digestRun(shareDigest));
                addChecks();
                party.verify();
              });
    }

    void addChecks() {
      Syndrome syndrome = party.getSyndrome();
      syndrome.addSyndrome(nested.getSyndrome());
      syndrome.addCommonDigest(Peer.NEXT, getSent(Peer.NEXT).getValue());
      syndrome.addCommonDigest(Peer.NEXT, getReceived(Peer.NEXT).getValue());
      syndrome.addCommonDigest(Peer.PREVIOUS, getReceived(Peer.PREVIOUS).getValue());
      syndrome.addCommonDigest(Peer.PREVIOUS, getSent(Peer.PREVIOUS).getValue());
    }

    @Override
    public void send(Peer peer, MemorySegment bytes) {
      super.send(peer, bytes);
      party.send(peer, bytes);
    }

    @Override
    public void flush() {
      party.flush();
    }

    @Override
    public void receive(Peer peer, MemorySegment bytes) {
      party.receive(peer, bytes);
      for (long done = 0; done < bytes.byteSize(); ) {
        int offset = (int) (receivedByteCount % BLOCK_BYTES);
        if (offset == 0) {
          blocks.add(BLOCKS.allocate(BLOCK_BYTES));
        }
        int length = countBlockBytes(receivedByteCount, bytes.byteSize() - done);
        MemorySegment.copy(bytes, JAVA_BYTE, done, blocks.getLast(), offset, length);
        getReceived(peer).update(blocks.getLast(), offset, length);
        receivedByteCount += length;
        done += length;
      }
    }

    CRC32C getReceived(Peer peer) {
      return peer == Peer.NEXT ? receivedFromNext : receivedFromPrevious;
    }
  }

  private final class ReplayingLink extends DigestingLink {
    private long position;

    @Override
    public void flush() {}

    @Override
    public void receive(Peer peer, MemorySegment bytes) {
      if (position + bytes.byteSize() > receivedByteCount) {
        throw new CorruptShareException("a replay receives more bytes than the recorded run");
      }
      for (long done = 0; done < bytes.byteSize(); ) {
        int length = countBlockBytes(position, bytes.byteSize() - done);
        byte[] block = blocks.get((int) (position / BLOCK_BYTES));
        MemorySegment.copy(block, (int) (position % BLOCK_BYTES), bytes, JAVA_BYTE, done, length);
        position += length;
        done += length;
      }
    }
  }
}
