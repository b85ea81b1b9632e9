package org.ruvale.aggregator.layout;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Ticker;
import com.google.common.io.MoreFiles;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.ruvale.layout.LayoutFileSource;
import org.ruvale.wire.ShufflerRangesRequest;

class StoredLayoutsTest {
  @TempDir private Path directory;
  private final Map<ByteString, byte[]> remoteFiles = new HashMap<>();
  private final ByteString homeDigest = addRemoteFile("home file");
  private final ByteString otherDigest = addRemoteFile("other file");
  private long nowNanos;

  @Test
  void readStoresOnlyTheFilesOfThisHomeWhichSurviveARestart() throws IOException {
    StoredLayouts layouts = openLayouts();
    assertThat(readRange(layouts, homeDigest)).isEqualTo("me file");
    assertThat(readRange(layouts, otherDigest)).isEqualTo("her file");
    remoteFiles.clear();

    StoredLayouts restarted = openLayouts();

    assertThat(readRange(restarted, homeDigest)).isEqualTo("me file");
    assertThat(restarted.readFile(homeDigest)).asString(UTF_8).isEqualTo("home file");
    assertThatThrownBy(() -> restarted.readFile(otherDigest))
        .isInstanceOf(NoSuchFileException.class);
  }

  @Test
  void corruptFileIsNeverServedAndIsFetchedAgain() throws IOException {
    var _ = openLayouts().readFile(homeDigest);
    Files.write(MoreFiles.listFiles(directory).getFirst(), new byte[4], StandardOpenOption.WRITE);
    StoredLayouts layouts = openLayouts();

    assertThatThrownBy(() -> layouts.readStoredFile(homeDigest))
        .isInstanceOf(NoSuchFileException.class);
    assertThat(layouts.listMissingFiles(List.of(homeDigest, otherDigest)))
        .containsExactly(homeDigest);
    assertThat(readRange(layouts, homeDigest)).isEqualTo("me file");
    assertThat(layouts.listMissingFiles(List.of(homeDigest))).isEmpty();
  }

  @Test
  void storedLayoutStaysUntilItsTimeoutAndThenOnlyIfRetained() throws IOException {
    StoredLayouts layouts = openLayouts();
    layouts.storeFile(homeDigest);
    layouts.storeFile(otherDigest);
    layouts.deleteOtherFiles(List.of());
    assertThat(MoreFiles.listFiles(directory)).hasSize(2);

    nowNanos += StoredLayouts.UNRETAINED_TIMEOUT.toNanos();
    layouts.deleteOtherFiles(List.of(otherDigest));

    assertThat(MoreFiles.listFiles(directory)).hasSize(1);
    assertThat(layouts.readStoredFile(otherDigest)).asString(UTF_8).isEqualTo("other file");
  }

  private StoredLayouts openLayouts() throws IOException {
    LayoutFileSource remote =
        digest -> {
          byte[] content = remoteFiles.get(digest);
          if (content == null) {
            throw new NoSuchFileException("remote file");
          }
          return content;
        };
    var ticker =
        new Ticker() {
          @Override
          public long read() {
            return nowNanos;
          }
        };
    return new StoredLayouts(directory, remote, homeDigest::equals, ticker);
  }

  private ByteString addRemoteFile(String content) {
    ByteString digest = LayoutFileSource.computeDigest(content.getBytes(UTF_8));
    remoteFiles.put(digest, content.getBytes(UTF_8));
    return digest;
  }

  /** Reads from offset 2 to beyond the end, where the stored file has its trailer. */
  private static String readRange(StoredLayouts layouts, ByteString digest) throws IOException {
    var request = ShufflerRangesRequest.newBuilder().setDigest(digest);
    request.addRangesBuilder().setOffset(2).setLength(100);
    return new String(layouts.readRanges(request.build()), UTF_8);
  }
}
