package org.ruvale.mpc.party;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import java.lang.foreign.MemorySegment;
import java.security.SecureRandom;
import java.util.Arrays;

/** The two keys of one party, each known to exactly one of its peers. */
public final class PairKeys {
  public static final int KEY_BYTES = 32;
  private static final int SEED_BYTES = 16;
  private static final SecureRandom RANDOM = new SecureRandom();

  private final byte[] nextKey;
  private final byte[] previousKey;

  /** A party's {@code nextKey} must equal the next party's {@code previousKey}. */
  public PairKeys(byte[] nextKey, byte[] previousKey) {
    checkArgument(
        nextKey.length == KEY_BYTES && previousKey.length == KEY_BYTES,
        "keys must have %s bytes",
        KEY_BYTES);
    this.nextKey = nextKey.clone();
    this.previousKey = previousKey.clone();
  }

  /** Agrees on fresh keys in one round. */
  public static PairKeys exchangeFresh(Link link) {
    byte[] key = new byte[KEY_BYTES];
    RANDOM.nextBytes(key);
    return exchange(link, key);
  }

  /** Sends {@code ownKey} to the next party and receives the previous party's, in one round. */
  public static PairKeys exchange(Link link, byte[] ownKey) {
    link.send(Peer.NEXT, MemorySegment.ofArray(ownKey));
    link.flush();
    byte[] previousKey = new byte[KEY_BYTES];
    link.receive(Peer.PREVIOUS, MemorySegment.ofArray(previousKey));
    return new PairKeys(ownKey, previousKey);
  }

  /** Returns independent keys for {@code label}, by HMAC-SHA256, without communication. */
  public PairKeys deriveKeys(String label) {
    return deriveKeys(label.getBytes(UTF_8));
  }

  public PairKeys deriveKeys(byte[] context) {
    return new PairKeys(deriveKey(nextKey, context), deriveKey(previousKey, context));
  }

  /** Starts the stream that this party has in common with {@code peer}. */
  public Prg createPrg(Peer peer) {
    return new Prg(Arrays.copyOf(peer == Peer.NEXT ? nextKey : previousKey, SEED_BYTES));
  }

  private static byte[] deriveKey(byte[] key, byte[] context) {
    return Hashing.hmacSha256(key).hashBytes(context).asBytes();
  }
}
