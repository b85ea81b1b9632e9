package org.ruvale.linker.shard;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.crypto.tink.util.SecretBytes;
import com.google.protobuf.UnsafeByteOperations;
import io.grpc.Channel;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.ruvale.linkage.EncodingLayout;
import org.ruvale.linkage.Encodings;
import org.ruvale.mix.TransportCipher;
import org.ruvale.wire.LinkerFrames;
import org.ruvale.wire.LinkerMix;
import org.ruvale.wire.LinkerPeerServiceGrpc;
import org.ruvale.wire.LinkerPosition;
import org.ruvale.wire.LinkerStagedFramesRequest;

/**
 * A decrypted mix, divided among the shards.
 *
 * @param shardMask the shards of this linker
 * @param frames by shard; those of all shards on the linker that has decrypted the mix
 */
public record StagedMix(
    LinkerPosition previousPosition, long shardMask, Map<Integer, Frame> frames) {
  private static final int TOKEN_BYTES = TransportCipher.RECORD_TOKEN_BYTES;

  public static StagedMix decryptMix(LinkerMix mix, SecretBytes transportKey)
      throws GeneralSecurityException {
    int firstSerial = mix.getPreviousPosition().getSerialCount();
    int endSerial = mix.getPosition().getSerialCount();

    byte[] tokens = mix.getRecordTokens().toByteArray();
    byte[] ciphertext = new byte[mix.getCiphertexts().size() / (endSerial - firstSerial)];
    byte[] encoding = new byte[ciphertext.length - TransportCipher.OVERHEAD_BYTES];
    var ciphertexts = mix.getCiphertexts().asReadOnlyByteBuffer();
    TransportCipher cipher = new TransportCipher(transportKey);
    Frame.Builder[] builders = new Frame.Builder[Sharding.SHARD_COUNT];
    int maxRecordCount = Math.ceilDiv(endSerial - firstSerial, Sharding.SHARD_COUNT);
    Arrays.setAll(builders, _ -> new Frame.Builder(maxRecordCount, encoding.length));
    for (int serial = firstSerial; serial < endSerial; serial++) {
      ciphertexts.get(ciphertext);
      int tokenOffset = (serial - firstSerial) * TOKEN_BYTES;
      cipher.decrypt(tokens, tokenOffset, ciphertext, 0, ciphertext.length, encoding, 0);
      int entryCount = Encodings.countEntries(encoding);
      builders[Sharding.getShard(serial)].addRecord(
          encoding, entryCount * EncodingLayout.ENTRY_BYTES);
      for (int slot = 0; slot < entryCount; slot++) {
        long blockKey = Sharding.getBlockKey(encoding, slot);
        builders[Sharding.getShard(blockKey)].addEntry(Sharding.getKeyInShard(blockKey), serial);
      }
    }
    long mixId = mix.getPosition().getMixId();
    return new StagedMix(
        mix.getPreviousPosition(),
        mix.getShardMask(),
        Maps.toMap(Sharding.listShards(-1), shard -> builders[shard].buildFrame(mixId, endSerial)));
  }

  /** Reads this linker's frames from {@code source}, which has decrypted the mix. */
  public static StagedMix fetchMix(LinkerMix mix, Channel source) throws IOException {
    LinkerFrames response =
        LinkerPeerServiceGrpc.newBlockingStub(source)
            .readStagedFrames(
                LinkerStagedFramesRequest.newBuilder()
                    .setMixId(mix.getPosition().getMixId())
                    .setShardMask(mix.getShardMask())
                    .build());
    Map<Integer, Frame> frames = new HashMap<>();
    for (int shard : Sharding.listShards(mix.getShardMask())) {
      frames.put(
          shard,
          Frame.verifyFrame(response.getFrames(frames.size()).toByteArray())
              .orElseThrow(() -> new IOException(mix.getSource() + " sent a corrupt frame")));
    }
    return new StagedMix(mix.getPreviousPosition(), mix.getShardMask(), frames);
  }

  /** Returns the frames of the shards in {@code mask}, in ascending order. */
  public LinkerFrames selectFrames(long mask) {
    LinkerFrames.Builder message = LinkerFrames.newBuilder();
    for (int shard : Sharding.listShards(mask)) {
      message.addFrames(UnsafeByteOperations.unsafeWrap(requireNonNull(frames.get(shard)).bytes()));
    }
    return message.build();
  }

  /** Appends the mix to the shards that have its predecessor, and returns their mask. */
  public long appendTo(ShardStore store) {
    return ShardStore.applyToShards(
        shardMask,
        shard ->
            store
                .getOrCreateShard(previousPosition.getGeneration(), shard)
                .appendFrame(previousPosition, requireNonNull(frames.get(shard))));
  }
}
