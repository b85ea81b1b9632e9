package org.ruvale.linker.shard;

import com.google.crypto.tink.util.SecretBytes;
import java.security.GeneralSecurityException;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.ruvale.linkage.EncodingLayout;
import org.ruvale.linkage.Encodings;
import org.ruvale.protocol.mix.TransportCipher;
import org.ruvale.protocol.wire.LinkerMix;
import org.ruvale.protocol.wire.LinkerPosition;

/**
 * A decrypted mix, divided among this linker's shards.
 *
 * @param frames by shard; empty for a shard outside {@code shardMask}
 */
public record StagedMix(LinkerPosition previousPosition, long shardMask, List<Frame> frames) {
  private static final int TOKEN_BYTES = TransportCipher.RECORD_TOKEN_BYTES;

  public static StagedMix decryptMix(LinkerMix mix, SecretBytes transportKey)
      throws GeneralSecurityException {
    int firstSerial = mix.getPreviousPosition().getSerialCount();
    int endSerial = mix.getPosition().getSerialCount();
    long mask = mix.getShardMask();
    byte[] tokens = mix.getRecordTokens().toByteArray();
    byte[] ciphertext = new byte[mix.getCiphertexts().size() / (endSerial - firstSerial)];
    byte[] encoding = new byte[ciphertext.length - TransportCipher.OVERHEAD_BYTES];
    var ciphertexts = mix.getCiphertexts().asReadOnlyByteBuffer();
    TransportCipher cipher = new TransportCipher(transportKey);
    Frame.Builder[] builders = new Frame.Builder[Sharding.SHARD_COUNT];
    int maxRecordCount = Math.ceilDiv(endSerial - firstSerial, Sharding.SHARD_COUNT);
    Arrays.setAll(
        builders,
        shard ->
            new Frame.Builder(
                Sharding.containsShard(mask, shard) ? maxRecordCount : 0, encoding.length));
    for (int serial = firstSerial; serial < endSerial; serial++) {
      ciphertexts.get(ciphertext);
      int tokenOffset = (serial - firstSerial) * TOKEN_BYTES;
      cipher.decrypt(tokens, tokenOffset, ciphertext, 0, ciphertext.length, encoding, 0);
      int entryCount = Encodings.countEntries(encoding);
      if (Sharding.containsShard(mask, Sharding.getShard(serial))) {
        builders[Sharding.getShard(serial)].addRecord(
            encoding, entryCount * EncodingLayout.ENTRY_BYTES);
      }
      for (int slot = 0; slot < entryCount; slot++) {
        long blockKey = Sharding.getBlockKey(encoding, slot);
        if (Sharding.containsShard(mask, Sharding.getShard(blockKey))) {
          builders[Sharding.getShard(blockKey)].addEntry(Sharding.getKeyInShard(blockKey), serial);
        }
      }
    }
    long mixId = mix.getPosition().getMixId();
    return new StagedMix(
        mix.getPreviousPosition(),
        mask,
        Stream.of(builders).map(builder -> builder.buildFrame(mixId, endSerial)).toList());
  }

  /** Appends the mix to the shards that have its predecessor, and returns their mask. */
  public long appendTo(ShardStore store) {
    return ShardStore.applyToShards(
        shardMask,
        shard ->
            store
                .getOrCreateShard(previousPosition.getGeneration(), shard)
                .appendFrame(previousPosition, frames.get(shard)));
  }
}
