package org.ruvale.linker;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.ruvale.linker.shard.Frame;
import org.ruvale.linker.shard.FrameFile;
import org.ruvale.linker.shard.ShardStore;
import org.ruvale.linker.shard.Sharding;

/** Reads what linkers have stored from their data directories. For the privacy evaluation. */
public final class OfflineEncodings {
  /** Receives stored records, removed ones included. An erased one has no entries. */
  public interface EncodingVisitor {
    void visitEncoding(int serial, int mixIndex, byte[] encoding);
  }

  private OfflineEncodings() {}

  /** Visits each record once. The linkers must be up to date and hold a single generation. */
  public static void forEachEncoding(List<Path> dataDirectories, EncodingVisitor visitor)
      throws IOException {
    long visitedMask = 0;
    for (Path dataDirectory : dataDirectories) {
      Path directory = dataDirectory.resolve(ShardStore.DIRECTORY_NAME);
      for (ShardStore.ShardId id : ShardStore.ShardId.listShards(directory)) {
        if (!Sharding.containsShard(visitedMask, id.shard())) {
          visitedMask |= 1L << id.shard();
          visitShard(directory.resolve(id.getFileName()), id.shard(), visitor);
        }
      }
    }
  }

  private static void visitShard(Path path, int shard, EncodingVisitor visitor) throws IOException {
    try (FrameFile file = FrameFile.openReadOnly(path)) {
      AtomicInteger nextSerial = new AtomicInteger(shard);
      AtomicInteger nextMixIndex = new AtomicInteger();
      file.forEachFrame(
          FrameFile.FIRST_FRAME_OFFSET,
          Long.MAX_VALUE,
          frame -> {
            int mixIndex = nextMixIndex.getAndIncrement();
            frame.forEachRecord((offset, size) ->
                visitor.visitEncoding(
                    nextSerial.getAndAdd(Sharding.SHARD_COUNT),
                    mixIndex,
                    Arrays.copyOfRange(
                        frame.bytes(), offset + Frame.RECORD_HEADER_BYTES, offset + size)));
          });
    }
  }
}
