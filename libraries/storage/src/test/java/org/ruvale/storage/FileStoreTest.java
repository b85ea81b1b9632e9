package org.ruvale.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileStoreTest {
  private static final FileFormat FORMAT = new FileFormat("test", 2);
  private static final byte[] PAYLOAD = {1, 2, 3, 4, 5};

  @TempDir Path directory;

  @Test
  void readsCommittedPayloadAfterReopening() throws IOException {
    StoredFile written = FileStore.open(directory).write("file", FORMAT, PAYLOAD);
    FileStore.open(directory).write("empty", FORMAT, new byte[0]);

    FileStore store = FileStore.open(directory);
    assertThat(store.read("file", FORMAT)).isEqualTo(PAYLOAD);
    assertThat(store.read("empty", FORMAT)).isEmpty();
    assertThat(store.verify("file")).isEqualTo(written);
    assertThat(store.listNames()).containsExactly("empty", "file");
  }

  @Test
  void detectsEveryChangedByteAndEveryTruncation() throws IOException {
    FileStore store = FileStore.open(directory);
    store.write("file", FORMAT, PAYLOAD);
    byte[] contents = Files.readAllBytes(store.getPath("file"));
    for (int index = 0; index < contents.length; index++) {
      byte[] changed = contents.clone();
      changed[index] ^= 1;
      for (byte[] damaged : new byte[][] {changed, Arrays.copyOf(contents, index)}) {
        Files.write(store.getPath("file"), damaged);
        assertThatThrownBy(() -> store.read("file", FORMAT))
            .isInstanceOf(CorruptFileException.class);
      }
    }
  }

  @Test
  void deletesUncommittedWrites() throws IOException {
    FileStore store = FileStore.open(directory);
    try (FileOutput output = store.create(FORMAT)) {
      output.write(PAYLOAD);
    }
    assertThat(directory).isEmptyDirectory();

    Files.write(directory.resolve("crashed.tmp"), PAYLOAD);
    FileStore.open(directory);
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void readsEarlierVersionsAndRefusesLaterOnes() throws IOException {
    FileStore store = FileStore.open(directory);
    store.write("file", FORMAT, PAYLOAD);
    assertThat(store.read("file", new FileFormat("test", 3))).isEqualTo(PAYLOAD);
    assertThatThrownBy(() -> store.read("file", new FileFormat("test", 1)))
        .hasMessageContaining("version 2");
    assertThatThrownBy(() -> store.read("file", new FileFormat("other", 2)))
        .hasMessageContaining("format test");
  }

  @Test
  void refusesWritesOnFullDiskAndStillReads() throws IOException {
    FileStore.open(directory).write("file", FORMAT, PAYLOAD);
    FileStore fullStore = FileStore.open(directory, Long.MAX_VALUE);
    assertThatThrownBy(() -> fullStore.write("file", FORMAT, new byte[1]))
        .isInstanceOf(DiskFullException.class);
    assertThat(fullStore.read("file", FORMAT)).isEqualTo(PAYLOAD);
  }

  @Test
  void refusesNamesOutsideItsDirectory() throws IOException {
    FileStore store = FileStore.open(directory.resolve("store"));
    assertThatThrownBy(() -> store.write("../file", FORMAT, PAYLOAD))
        .isInstanceOf(IllegalArgumentException.class);
  }
}
