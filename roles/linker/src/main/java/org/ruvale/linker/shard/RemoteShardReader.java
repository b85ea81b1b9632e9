package org.ruvale.linker.shard;

import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import io.grpc.Channel;
import java.util.Arrays;
import org.ruvale.wire.LinkerBlocks;
import org.ruvale.wire.LinkerBlocksRequest;
import org.ruvale.wire.LinkerEncodings;
import org.ruvale.wire.LinkerEncodingsRequest;
import org.ruvale.wire.LinkerPeerServiceGrpc;
import org.ruvale.wire.LinkerPosition;

/** Reads another linker's shards. The calls inherit the deadline of the current RPC. */
public record RemoteShardReader(Channel channel, LinkerPosition position) implements ShardReader {
  /** Keeps each response below the message size limit. */
  private static final int MAX_REQUEST_KEYS = 1 << 14;

  @Override
  public int[][] findBlocks(long[] blockKeys, int limit) {
    int[][] blocks = new int[blockKeys.length][];
    for (int start = 0; start < blockKeys.length; start += MAX_REQUEST_KEYS) {
      int end = Math.min(start + MAX_REQUEST_KEYS, blockKeys.length);
      LinkerBlocks response =
          LinkerPeerServiceGrpc.newBlockingStub(channel)
              .findBlocks(
                  LinkerBlocksRequest.newBuilder()
                      .setPosition(position)
                      .addAllBlockKeys(Longs.asList(blockKeys).subList(start, end))
                      .setLimit(limit)
                      .build());
      int offset = 0;
      for (int index = start; index < end; index++) {
        int firstMember = offset;
        blocks[index] = new int[response.getMemberCounts(index - start)];
        Arrays.setAll(blocks[index], member -> response.getSerials(firstMember + member));
        offset += blocks[index].length;
      }
    }
    return blocks;
  }

  @Override
  public byte[][] readEncodings(int[] serials) {
    byte[][] encodings = new byte[serials.length][];
    for (int start = 0; start < serials.length; start += MAX_REQUEST_KEYS) {
      int end = Math.min(start + MAX_REQUEST_KEYS, serials.length);
      LinkerEncodings response =
          LinkerPeerServiceGrpc.newBlockingStub(channel)
              .getEncodings(
                  LinkerEncodingsRequest.newBuilder()
                      .setPosition(position)
                      .addAllSerials(Ints.asList(serials).subList(start, end))
                      .build());
      for (int index = start; index < end; index++) {
        encodings[index] = response.getEncodings(index - start).toByteArray();
      }
    }
    return encodings;
  }
}
