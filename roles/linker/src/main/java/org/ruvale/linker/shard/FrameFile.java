package org.ruvale.linker.shard;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Optional;
import java.util.function.Consumer;
import org.ruvale.linkage.EncodingLayout;

/** The file of one shard: a format version, and then one {@link Frame} for each mix. */
public final class FrameFile implements Closeable {
  public static final int FIRST_FRAME_OFFSET = Long.BYTES;

  /** "ruvlnk", a byte for the encoding version, and one for the file version 2. */
  private static final long FORMAT = 0x7275766c6e6b_0002L | ((long) EncodingLayout.VERSION << 8);

  /** A file of version 1 differs only in that it has no erased records. */
  private static final long PREVIOUS_FORMAT = FORMAT - 1;

  private static final int MAX_FRAME_BYTES = 128 << 20;

  private Path path;
  private final FileChannel channel;
  private boolean directorySynced;

  private FrameFile(Path path, FileChannel channel) {
    this.path = path;
    this.channel = channel;
  }

  /** Opens or creates a file. One in another format is emptied, since it can be recomputed. */
  static FrameFile open(Path path) throws IOException {
    FrameFile file = new FrameFile(path, FileChannel.open(path, CREATE, READ, WRITE));
    ByteBuffer format = file.readBytes(ByteBuffer.allocate(Long.BYTES), 0);
    long storedFormat = format.remaining() < Long.BYTES ? 0 : format.getLong();
    if (storedFormat != FORMAT) {
      if (storedFormat != PREVIOUS_FORMAT) {
        file.truncateTo(0);
      }
      file.writeBytes(ByteBuffer.allocate(Long.BYTES).putLong(FORMAT).array(), 0);
    }
    return file;
  }

  public static FrameFile openReadOnly(Path path) throws IOException {
    return new FrameFile(path, FileChannel.open(path, READ));
  }

  /**
   * Visits the frames that start before {@code endOffset}, up to the end of the file or the first
   * corrupt frame, and returns the offset after the last.
   */
  public long forEachFrame(long startOffset, long endOffset, Consumer<Frame> visitor)
      throws IOException {
    long offset = startOffset;
    while (offset < endOffset) {
      Optional<Frame> frame = readFrame(offset);
      if (frame.isEmpty()) {
        break;
      }
      visitor.accept(frame.get());
      offset += frame.get().bytes().length;
    }
    return offset;
  }

  private Optional<Frame> readFrame(long offset) throws IOException {
    ByteBuffer header = readBytes(ByteBuffer.allocate(Integer.BYTES), offset);
    int size = header.remaining() == Integer.BYTES ? header.getInt() : 0;
    if (size < Frame.HEADER_BYTES || size > MAX_FRAME_BYTES) {
      return Optional.empty();
    }
    ByteBuffer frame = readBytes(ByteBuffer.allocate(size), offset);
    return frame.remaining() == size ? Frame.verifyFrame(frame.array()) : Optional.empty();
  }

  /** Fills an empty buffer as far as the file goes, and returns it flipped. */
  ByteBuffer readBytes(ByteBuffer buffer, long offset) throws IOException {
    while (buffer.hasRemaining()) {
      if (channel.read(buffer, offset + buffer.position()) < 0) {
        break;
      }
    }
    return buffer.flip();
  }

  void writeBytes(byte[] bytes, long offset) throws IOException {
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    while (buffer.hasRemaining()) {
      channel.write(buffer, offset + buffer.position());
    }
  }

  void truncateTo(long size) throws IOException {
    channel.truncate(size);
  }

  void syncFile() throws IOException {
    channel.force(false);
    if (!directorySynced) {
      try (FileChannel directory = FileChannel.open(path.resolveSibling("."), READ)) {
        directory.force(true);
      }
      directorySynced = true;
    }
  }

  /** Syncs this file, and renames it atomically to the path of {@code other}, which it closes. */
  void replaceFile(FrameFile other) throws IOException {
    channel.force(false);
    // A crash before the next sync of the directory restores the other file, with the same mixes.
    path = Files.move(path, other.path, StandardCopyOption.ATOMIC_MOVE);
    directorySynced = false;
    other.close();
  }

  void deleteFile() throws IOException {
    close();
    Files.deleteIfExists(path);
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
