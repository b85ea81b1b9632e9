package org.ruvale.shuffler.mix;

import com.google.common.io.Closer;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.protobuf.UnsafeByteOperations;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.ruvale.protocol.mix.TransportCipher;
import org.ruvale.shuffler.ledger.RecordToken;

/**
 * Temporary files that partition rows by record token: the first pass of an external shuffle.
 * Tokens are pseudorandom, so a bucket says nothing about a row's site, age or earlier mix.
 */
final class TokenBuckets implements Closeable {
  private static final int BUFFER_BYTES = 32 << 10;
  private static final int HEADER_BYTES =
      Long.BYTES + TransportCipher.RECORD_TOKEN_BYTES + Integer.BYTES;

  private final Path directory;
  private final int bucketCount;
  private final Map<Integer, OutputStream> outputs = new HashMap<>();
  private final Closer closer = Closer.create();

  TokenBuckets(Path parentDirectory, int bucketCount) throws IOException {
    directory = Files.createTempDirectory(Files.createDirectories(parentDirectory), "buckets-");
    this.bucketCount = bucketCount;
  }

  /** Appends rows to their buckets, which keep their order. Not thread-safe. */
  void appendRows(List<MixRow> rows) throws IOException {
    ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);
    for (MixRow row : rows) {
      OutputStream output = openBucket(Math.floorMod(row.token().high(), bucketCount));
      row.token().writeTo(header.clear().putLong(row.rowId()));
      output.write(header.putInt(row.ciphertext().size()).array());
      row.ciphertext().writeTo(output);
    }
  }

  void finishWriting() throws IOException {
    closer.close();
  }

  /** Reads a bucket and deletes its file. Thread-safe after {@link #finishWriting}. */
  List<MixRow> takeBucket(int index) throws IOException {
    List<MixRow> rows = new ArrayList<>();
    if (outputs.containsKey(index)) {
      byte[] content = Files.readAllBytes(getPath(index));
      Files.delete(getPath(index));
      for (ByteBuffer buffer = ByteBuffer.wrap(content); buffer.hasRemaining(); ) {
        long rowId = buffer.getLong();
        RecordToken token = RecordToken.readToken(buffer);
        int size = buffer.getInt();
        rows.add(
            new MixRow(
                rowId, token, UnsafeByteOperations.unsafeWrap(content, buffer.position(), size)));
        buffer.position(buffer.position() + size);
      }
    }
    return rows;
  }

  @Override
  public void close() throws IOException {
    try {
      closer.close();
    } finally {
      MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }

  private OutputStream openBucket(int index) throws IOException {
    OutputStream output = outputs.get(index);
    if (output == null) {
      output =
          closer.register(
              new BufferedOutputStream(Files.newOutputStream(getPath(index)), BUFFER_BYTES));
      outputs.put(index, output);
    }
    return output;
  }

  private Path getPath(int index) {
    return directory.resolve(Integer.toString(index));
  }
}
