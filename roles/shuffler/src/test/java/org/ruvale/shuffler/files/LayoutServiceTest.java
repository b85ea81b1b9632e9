package org.ruvale.shuffler.files;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.ruvale.wire.ShufflerFileChunk;
import org.ruvale.wire.ShufflerFileRequest;
import org.ruvale.wire.ShufflerRangesRequest;

class LayoutServiceTest {
  @Test
  void answersNotFoundOnlyForAnAbsentOrCorruptFile(@TempDir Path directory) throws Exception {
    ShufflerFiles files = TestFiles.openFiles(directory);
    LayoutService service = new LayoutService(files);
    ByteString digest = files.writeFile(new byte[] {1});
    Path path = directory.resolve(ShufflerFiles.getFileName(digest));

    Files.write(path, new byte[100]);
    assertThat(fetchErrorCodes(service, digest)).containsOnly(Status.Code.NOT_FOUND).hasSize(2);
    Files.delete(path);
    assertThat(fetchErrorCodes(service, digest)).containsOnly(Status.Code.NOT_FOUND).hasSize(2);
    // Opening a link to itself fails, as any file does once the process has no descriptor left.
    Files.createSymbolicLink(path, path);
    assertThat(fetchErrorCodes(service, digest)).containsOnly(Status.Code.UNAVAILABLE).hasSize(2);
  }

  private static List<Status.Code> fetchErrorCodes(LayoutService service, ByteString digest) {
    List<Status.Code> codes = new ArrayList<>();
    StreamObserver<ShufflerFileChunk> observer =
        new StreamObserver<>() {
          @Override
          public void onNext(ShufflerFileChunk chunk) {}

          @Override
          public void onError(Throwable failure) {
            codes.add(Status.fromThrowable(failure).getCode());
          }

          @Override
          public void onCompleted() {}
        };
    service.fetchLayoutFile(ShufflerFileRequest.newBuilder().setDigest(digest).build(), observer);
    service.fetchLayoutRanges(
        ShufflerRangesRequest.newBuilder().setDigest(digest).build(), observer);
    return codes;
  }
}
