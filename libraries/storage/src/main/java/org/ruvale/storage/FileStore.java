package org.ruvale.storage;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.file.StandardOpenOption.READ;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.ruvale.file.AtomicFiles;

/**
 * A directory of immutable, versioned, checksummed files. A file appears whole and durable, or not
 * at all. Thread-safe.
 */
public final class FileStore {
  /** Writes are refused below this much free space, which keeps room for logs and deletions. */
  public static final long DEFAULT_RESERVED_BYTES = 256L << 20;

  private static final Pattern NAME = Pattern.compile("[a-zA-Z0-9][a-zA-Z0-9._-]{0,199}");

  private final Path directory;
  private final long reservedBytes;

  private FileStore(Path directory, long reservedBytes) {
    this.directory = directory;
    this.reservedBytes = reservedBytes;
  }

  /** Creates the directory if necessary, and deletes the unfinished writes of an earlier run. */
  public static FileStore open(Path directory) throws IOException {
    return open(directory, DEFAULT_RESERVED_BYTES);
  }

  public static FileStore open(Path directory, long reservedBytes) throws IOException {
    createDirectory(directory.toAbsolutePath());
    try (DirectoryStream<Path> paths =
        Files.newDirectoryStream(directory, "*" + TemporaryFile.SUFFIX)) {
      for (Path path : paths) {
        Files.delete(path);
      }
    }
    return new FileStore(directory, reservedBytes);
  }

  /** Opens a directory that a running node may own. Writes fail. */
  public static FileStore openReadOnly(Path directory) {
    return new FileStore(directory, Long.MAX_VALUE);
  }

  private static void createDirectory(Path directory) throws IOException {
    Path parent = directory.getParent();
    if (parent != null && !Files.isDirectory(directory)) {
      createDirectory(parent);
      Files.createDirectories(directory);
      AtomicFiles.syncPath(parent);
    }
  }

  /**
   * Starts a new file.
   *
   * @throws DiskFullException here or in a later write, if the disk is full
   */
  public FileOutput create(FileFormat format) throws IOException {
    return new FileOutput(this, format, createTemporaryFile());
  }

  public StoredFile write(String name, FileFormat format, byte[] payload) throws IOException {
    try (FileOutput output = create(format)) {
      output.write(payload);
      return output.commit(name);
    }
  }

  /**
   * Verifies a file's checksum and maps it.
   *
   * @throws java.nio.file.NoSuchFileException if the store lacks the file
   * @throws CorruptFileException if it is truncated or fails its checksum
   */
  public MappedFile map(String name, FileFormat format) throws IOException {
    return mapPath(name, getPath(name)).requireFormat(format);
  }

  /** Returns a file's verified payload; throws as {@link #map} does. */
  public byte[] read(String name, FileFormat format) throws IOException {
    try (MappedFile file = map(name, format)) {
      return file.toByteArray();
    }
  }

  /** Verifies a file's checksum; throws as {@link #map} does. */
  public StoredFile verify(String name) throws IOException {
    try (MappedFile file = mapPath(name, getPath(name))) {
      return file.getFile();
    }
  }

  /** Returns whether a file exists, without verifying it. */
  public boolean contains(String name) {
    return Files.exists(getPath(name));
  }

  public List<String> listNames() throws IOException {
    try (Stream<Path> paths = Files.list(directory)) {
      return paths
          .filter(Files::isRegularFile)
          .map(path -> path.getFileName().toString())
          .filter(FileStore::isValidName)
          .sorted()
          .toList();
    }
  }

  /** Deletes a file if it exists. Its mappings stay valid. */
  public void delete(String name) throws IOException {
    Files.deleteIfExists(getPath(name));
  }

  /** Returns a file's path. The payload starts at offset 0. */
  public Path getPath(String name) {
    checkArgument(isValidName(name), "Invalid file name: %s", name);
    return directory.resolve(name);
  }

  void syncDirectory() throws IOException {
    AtomicFiles.syncPath(directory);
  }

  private static boolean isValidName(String name) {
    return NAME.matcher(name).matches() && !name.endsWith(TemporaryFile.SUFFIX);
  }

  /** Starts a file that is deleted on close, or at the next start. It keeps the disk's reserve. */
  public TemporaryFile createTemporaryFile() throws IOException {
    return new TemporaryFile(directory, reservedBytes);
  }

  @SuppressWarnings("MustBeClosedChecker") // The MappedFile owns the arena.
  static MappedFile mapPath(String name, Path path) throws IOException {
    Arena arena = Arena.ofShared();
    try (FileChannel channel = FileChannel.open(path, READ)) {
      MemorySegment contents = channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena);
      StoredFile file = Trailer.verifyContents(name, contents);
      return new MappedFile(file, contents.asSlice(0, file.size()), arena);
    } catch (IOException | RuntimeException e) {
      arena.close();
      throw e;
    }
  }
}
