package org.ruvale.shuffler.mix;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.ruvale.shuffler.files.TestFiles;
import org.ruvale.shuffler.ledger.RecordToken;
import org.ruvale.wire.ShufflerBucketRequest;
import org.ruvale.wire.ShufflerRunRequest;
import org.ruvale.wire.ShufflerRuns;

class RunFilesTest {
  private static final int BUCKET_COUNT = 4;

  @Test
  void detectsEveryFlippedBit(@TempDir Path directory) throws IOException {
    RunFiles runs =
        new RunFiles(directory, TestFiles.openFiles(directory.resolve("files")).getPool());
    // One bucket stays empty.
    List<MixRow> rows =
        LongStream.of(0, 1, 3, 4, 5)
            .mapToObj(id ->
                new MixRow(id, new RecordToken(id, id), ByteString.copyFromUtf8("c" + id), true))
            .toList();
    runs.writeRun(
        ShufflerRunRequest.newBuilder().setShuffleId(1).setBucketCount(BUCKET_COUNT).build(), rows);
    assertThat(readAllRows(runs)).containsExactlyInAnyOrderElementsOf(rows);

    Path file = directory.resolve("1/0");
    byte[] content = Files.readAllBytes(file);
    for (int bit = 0; bit < content.length * Byte.SIZE; bit++) {
      byte[] corrupt = content.clone();
      corrupt[bit / Byte.SIZE] ^= (byte) (1 << bit % Byte.SIZE);
      Files.write(file, corrupt);
      assertThatIOException().as("bit %d", bit).isThrownBy(() -> readAllRows(runs));
    }
  }

  private static List<MixRow> readAllRows(RunFiles runs) throws IOException {
    List<MixRow> rows = new ArrayList<>();
    for (int bucket = 0; bucket < BUCKET_COUNT; bucket++) {
      var request =
          ShufflerBucketRequest.newBuilder()
              .setRuns(ShufflerRuns.newBuilder().setShuffleId(1).addRunIndexes(0))
              .setBucket(bucket);
      rows.addAll(RunFiles.parseRows(runs.readBucket(request.build()), true));
    }
    return rows;
  }
}
