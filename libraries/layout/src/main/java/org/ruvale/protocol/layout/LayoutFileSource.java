package org.ruvale.protocol.layout;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.io.IOException;

/** Supplies files that are named by the SHA-256 digest of their content. */
@FunctionalInterface
public interface LayoutFileSource {
  /** Returns the content of a file, verified against {@code digest}. */
  byte[] readFile(ByteString digest) throws IOException;

  static ByteString computeDigest(byte[] content) {
    return ByteString.copyFrom(Hashing.sha256().hashBytes(content).asBytes());
  }
}
