package org.ruvale.layout;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import org.ruvale.wire.ShufflerRangesRequest;

/** Supplies files that are named by the SHA-256 digest of their content. */
@FunctionalInterface
public interface LayoutFileSource {
  /** Returns the content of a file, verified against {@code digest}. */
  byte[] readFile(ByteString digest) throws IOException;

  /** Returns the concatenated ranges of a file. */
  default byte[] readRanges(ShufflerRangesRequest request) throws IOException {
    return copyRanges(MemorySegment.ofArray(readFile(request.getDigest())), request);
  }

  static byte[] copyRanges(MemorySegment content, ShufflerRangesRequest request) {
    return Bytes.concat(
        request.getRangesList().stream()
            .map(range -> {
              long offset = Math.clamp(range.getOffset(), 0, content.byteSize());
              long length = Math.clamp(range.getLength(), 0, content.byteSize() - offset);
              return content.asSlice(offset, length).toArray(ValueLayout.JAVA_BYTE);
            })
            .toArray(byte[][]::new));
  }

  static ByteString computeDigest(byte[] content) {
    return ByteString.copyFrom(Hashing.sha256().hashBytes(content).asBytes());
  }
}
