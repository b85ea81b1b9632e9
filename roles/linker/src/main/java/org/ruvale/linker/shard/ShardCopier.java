package org.ruvale.linker.shard;

import com.google.protobuf.ByteString;
import io.grpc.Channel;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.util.List;
import org.ruvale.wire.LinkerFramesRequest;
import org.ruvale.wire.LinkerPeerServiceGrpc;
import org.ruvale.wire.LinkerPosition;

/** Brings an old, empty or diverged shard up to date from another linker's copy. */
public final class ShardCopier {
  private ShardCopier() {}

  /** Copies the frames after a position that both copies have, found by doubling steps back. */
  public static void copyShard(Shard target, int shard, Channel source) throws IOException {
    int stepCount = 0;
    LinkerPosition position = target.getRecentPosition(stepCount);
    while (true) {
      List<ByteString> frames;
      try {
        frames =
            LinkerPeerServiceGrpc.newBlockingStub(source)
                .readFrames(
                    LinkerFramesRequest.newBuilder().setPosition(position).setShard(shard).build())
                .getFramesList();
      } catch (StatusRuntimeException e) {
        if (e.getStatus().getCode() != Status.Code.NOT_FOUND || position.getMixCount() == 0) {
          throw e;
        }
        stepCount = 2 * stepCount + 1;
        position = target.getRecentPosition(stepCount);
        continue;
      }
      if (frames.isEmpty()) {
        target.flushShard();
        return;
      }
      for (ByteString bytes : frames) {
        position = appendFrame(target, position, bytes);
      }
    }
  }

  private static LinkerPosition appendFrame(Shard target, LinkerPosition position, ByteString bytes)
      throws IOException {
    Frame frame =
        Frame.verifyFrame(bytes.toByteArray())
            .orElseThrow(() -> new IOException("The source sent a corrupt frame"));
    if (!target.appendFrame(position, frame)) {
      throw Status.ABORTED
          .withDescription("The shard changed during the copy")
          .asRuntimeException();
    }
    return position.toBuilder()
        .setMixCount(position.getMixCount() + 1)
        .setMixId(frame.getMixId())
        .setSerialCount(frame.getSerialCount())
        .build();
  }
}
