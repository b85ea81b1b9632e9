package org.ruvale.shuffler.epoch;

import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatNoException;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.ruvale.shuffler.files.ShufflerFiles;
import org.ruvale.shuffler.files.TestFiles;
import org.ruvale.storage.DiskFullException;

class PublishedStateTest {
  @Test
  void failedLoadCountsAsALossOnlyIfTheOwnDiskWorks(@TempDir Path directory) throws IOException {
    ShufflerFiles files = TestFiles.openFiles(directory.resolve("files"));
    IOException missing = new NoSuchFileException("segment");
    assertThatNoException().isThrownBy(() -> PublishedState.checkOwnDisk(files, missing));
    assertThatIOException()
        .isThrownBy(() ->
            PublishedState.checkOwnDisk(files, new IOException(new DiskFullException("full"))));
    MoreFiles.deleteRecursively(directory.resolve("files"));
    assertThatIOException().isThrownBy(() -> PublishedState.checkOwnDisk(files, missing));
  }
}
