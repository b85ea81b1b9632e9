package org.ruvale.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs the loop that JDK 25.0.3 miscompiles, under the options of every node. With {@code
 * -XX:+LoopUnswitching}, that JDK copies from the array's address before a garbage collection.
 */
class MiscompilationTest {
  @Test
  void bulkCopyReadsAnArrayThatAGarbageCollectionHasMoved(@TempDir Path directory)
      throws Exception {
    var command = new ArrayList<>(List.of(ProcessHandle.current().info().command().orElseThrow()));
    command.addAll(JvmOptions.readCommonOptions());
    command.addAll(
        List.of(
            "-Xbatch",
            "-Xmx64m",
            "-XX:+UseG1GC",
            "-XX:CompileCommand=quiet",
            "-XX:CompileCommand=dontinline,*CopyLoop::fillBuffer",
            "-cp",
            Path.of(CopyLoop.class.getProtectionDomain().getCodeSource().getLocation().toURI())
                .toString(),
            CopyLoop.class.getName()));

    Process process =
        new ProcessBuilder(command).directory(directory.toFile()).redirectErrorStream(true).start();

    assertThat(new String(process.getInputStream().readAllBytes(), UTF_8))
        .contains("wrong rows: 0\n");
    assertThat(process.waitFor()).isZero();
  }

  /** Prints the number of rows that do not have the bytes of their iteration. */
  static final class CopyLoop {
    private static final int ROW_COUNT = 16;
    private static int wordCount = 128;
    private static boolean collectsGarbage;

    static void main() {
      profileNativeAndEmptyCopies();
      long[][] rows = new long[ROW_COUNT][wordCount];
      for (int run = 0; run < 20_000; run++) {
        copyRows(rows, wordCount);
      }
      collectsGarbage = true;
      int wrongCount = 0;
      for (int run = 0; run < 8; run++) {
        copyRows(rows, wordCount);
        for (int row = 0; row < ROW_COUNT; row++) {
          wrongCount += rows[row][0] == row * 0x0101010101010101L ? 0 : 1;
        }
      }
      System.out.print("wrong rows: " + wrongCount + "\n");
    }

    private static void copyRows(long[][] rows, int length) {
      byte[] buffer = new byte[Long.BYTES * wordCount];
      for (int row = 0; row < rows.length; row++) {
        fillBuffer(buffer, row);
        ByteBuffer.wrap(buffer)
            .order(ByteOrder.LITTLE_ENDIAN)
            .asLongBuffer()
            .get(rows[row], 0, length);
      }
    }

    private static void fillBuffer(byte[] buffer, int row) {
      if (collectsGarbage && row == 3) {
        System.gc();
      }
      Arrays.fill(buffer, (byte) row);
    }

    /** The compiler unswitches only a branch that the JDK's copy routine has taken both ways. */
    private static void profileNativeAndEmptyCopies() {
      byte[] bytes = new byte[256];
      ByteBuffer direct = ByteBuffer.allocateDirect(bytes.length);
      for (int run = 0; run < 10_000; run++) {
        direct.clear().put(bytes).flip().get(bytes);
        MemorySegment.copy(
            new long[1], 0, MemorySegment.ofArray(bytes), ValueLayout.JAVA_LONG_UNALIGNED, 0, 0);
      }
    }
  }
}
