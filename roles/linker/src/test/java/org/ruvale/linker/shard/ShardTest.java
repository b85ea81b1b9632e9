package org.ruvale.linker.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.StatusRuntimeException;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.ruvale.wire.LinkerPosition;

class ShardTest {
  private static final LinkerPosition START = LinkerPosition.getDefaultInstance();
  private static final int BLOCK_KEY = 5;

  @Test
  void answersForEarlierPositionsAndNeverForAReplacedMix(@TempDir Path directory)
      throws IOException {
    Shard shard = new Shard(0, directory.resolve("shard"));
    LinkerPosition first = appendMix(shard, START, 1);
    LinkerPosition abandoned = appendMix(shard, first, 2);
    assertThat(findMembers(shard, abandoned)).containsExactly(64, 64, 0, 0);
    assertThat(findMembers(shard, first)).containsExactly(0, 0);

    LinkerPosition second = appendMix(shard, first, 3);
    assertThat(findMembers(shard, second)).containsExactly(64, 64, 0, 0);
    assertThat(readEncoding(shard, second, 64)).containsExactly(3);
    assertThatThrownBy(() -> findMembers(shard, abandoned))
        .isInstanceOf(StatusRuntimeException.class);
    assertThat(shard.appendFrame(abandoned, new Frame.Builder(0, 0).buildFrame(4, 192))).isFalse();
    shard.closeShard(true);
  }

  @Test
  void runtimeExceptionInOneShardFailsNoOther() {
    assertThat(ShardStore.applyToShards(0b111, shard -> List.of(true, true).get(shard)))
        .isEqualTo(0b011);
  }

  @Test
  void keepsTheIntactMixesOfAFileThatIsTruncatedOrCorruptAtAnyByte(@TempDir Path directory)
      throws IOException {
    Path path = directory.resolve("shard");
    Shard original = new Shard(0, path);
    LinkerPosition first = appendMix(original, START, 1);
    long firstEnd = Files.size(path);
    LinkerPosition second = appendMix(original, first, 2);
    original.closeShard(false);
    byte[] content = Files.readAllBytes(path);

    for (int offset = 0; offset < content.length; offset++) {
      byte[] corrupt = content.clone();
      corrupt[offset] ^= 1;
      for (byte[] damaged : new byte[][] {corrupt, Arrays.copyOf(content, offset)}) {
        Shard shard = new Shard(0, Files.write(path, damaged));
        assertThat(shard.hasPosition(first)).isEqualTo(offset >= firstEnd);
        assertThat(shard.hasPosition(second)).isFalse();
        shard.closeShard(true);
      }
    }
  }

  /**
   * Appends a mix of 64 serials. The shard's one record is in the block twice, and is the mix id.
   */
  private static LinkerPosition appendMix(Shard shard, LinkerPosition previous, int mixId)
      throws IOException {
    int serialCount = previous.getSerialCount() + Sharding.SHARD_COUNT;
    Frame.Builder frame = new Frame.Builder(1, 1);
    frame.addEntry(BLOCK_KEY, previous.getSerialCount());
    frame.addEntry(BLOCK_KEY, previous.getSerialCount());
    frame.addRecord(new byte[] {(byte) mixId}, 1);
    assertThat(shard.appendFrame(previous, frame.buildFrame(mixId, serialCount))).isTrue();
    return previous.toBuilder()
        .setMixCount(previous.getMixCount() + 1)
        .setMixId(mixId)
        .setSerialCount(serialCount)
        .build();
  }

  private static int[] findMembers(Shard shard, LinkerPosition position) {
    int[][] blocks = new int[1][];
    long[] blockKeys = {BLOCK_KEY << Sharding.SHARD_BITS};
    shard.findBlocks(position, blockKeys, IntArrayList.of(0), 10, blocks);
    return blocks[0];
  }

  private static byte[] readEncoding(Shard shard, LinkerPosition position, int serial)
      throws IOException {
    byte[][] encodings = new byte[1][];
    shard.readEncodings(position, new int[] {serial}, IntArrayList.of(0), encodings);
    return encodings[0];
  }
}
