package org.ruvale.site.input;

import java.io.IOException;
import java.io.InputStream;
import java.util.zip.ZipException;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.apache.commons.io.input.ProxyInputStream;

/**
 * Decompresses all members of a gzip file, and reports any damage as a {@link ZipException}. The
 * JDK's reader would take a damaged member header for the end of the file.
 */
final class GzipInput extends ProxyInputStream {
  GzipInput(InputStream compressed) throws IOException {
    super(openMembers(compressed));
  }

  private static InputStream openMembers(InputStream compressed) throws ZipException {
    try {
      return GzipCompressorInputStream.builder()
          .setInputStream(compressed)
          .setDecompressConcatenated(true)
          .get();
    } catch (IOException e) {
      throw describeFailure(e);
    }
  }

  @Override
  protected void handleIOException(IOException failure) throws ZipException {
    throw describeFailure(failure);
  }

  private static ZipException describeFailure(IOException cause) {
    var failure =
        new ZipException(
            "the gzip file is truncated or damaged"
                + (cause.getMessage() == null ? "" : ": " + cause.getMessage()));
    failure.initCause(cause);
    return failure;
  }
}
