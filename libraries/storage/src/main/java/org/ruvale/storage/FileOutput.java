package org.ruvale.storage;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.google.common.hash.HashingOutputStream;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.function.Function;

/** The payload of a new file. Closing it without {@link #commit} leaves the store unchanged. */
public final class FileOutput extends OutputStream {
  private final FileStore store;
  private final FileFormat format;
  private final TemporaryFile file;
  private final HashingOutputStream hashingOutput;
  private final OutputStream output;
  private long size;
  private boolean committed;

  FileOutput(FileStore store, FileFormat format, TemporaryFile file) {
    this.store = store;
    this.format = format;
    this.file = file;
    hashingOutput = new HashingOutputStream(Hashing.sha256(), file);
    output = new BufferedOutputStream(hashingOutput, 1 << 16);
  }

  /** Returns the number of payload bytes written so far. */
  public long getSize() {
    return size;
  }

  @Override
  public void write(int value) throws IOException {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    checkState(!committed, "The file is already committed");
    output.write(bytes, offset, length);
    size += length;
  }

  /** Makes the file durable under {@code name}, atomically replacing any file of that name. */
  public StoredFile commit(String name) throws IOException {
    return commit(digest -> name);
  }

  /** Makes the file durable under a name that is derived from its digest. */
  public StoredFile commit(Function<HashCode, String> getName) throws IOException {
    checkState(!committed, "The file is already committed");
    committed = true;
    output.write(Trailer.encodeFields(format, size));
    output.flush();
    HashCode digest = hashingOutput.hash();
    file.write(digest.asBytes());
    String name = getName.apply(digest);
    file.moveTo(store.getPath(name));
    return new StoredFile(name, format, size, digest);
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
