package org.ruvale.aggregator.layout;

import com.google.common.base.Ticker;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.util.concurrent.Striped;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.concurrent.locks.Lock;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.ruvale.layout.LayoutFileSource;
import org.ruvale.storage.CorruptFileException;
import org.ruvale.storage.FileFormat;
import org.ruvale.storage.FileStore;
import org.ruvale.storage.StoredFile;
import org.ruvale.wire.LayoutManifest;
import org.ruvale.wire.ShufflerRangesRequest;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The segment and tombstone files on this worker's disk, before a remote source. With them the
 * worker needs no shuffler after a restart. Thread-safe.
 */
public final class StoredLayouts implements LayoutFileSource {
  /** A file outside the retained epochs can belong to one that is about to be published. */
  static final Duration UNRETAINED_TIMEOUT = Duration.ofMinutes(10);

  private static final Logger LOGGER = LoggerFactory.getLogger(StoredLayouts.class);
  private static final FileFormat FORMAT = new FileFormat("worker-layout", 1);

  /** A range has no checksum, so the reads of this period share one verification of the file. */
  private static final Duration VERIFICATION_INTERVAL = Duration.ofSeconds(10);

  private final FileStore files;
  private final LayoutFileSource remote;
  private final Predicate<ByteString> isHome;
  private final Striped<Lock> locks = Striped.lazyWeakLock(1024);
  private final Cache<String, StoredFile> verifiedFiles;
  private final Cache<String, Boolean> recentNames;

  /** {@code isHome} selects the digests of the files that a read also stores. */
  public StoredLayouts(
      Path directory, LayoutFileSource remote, Predicate<ByteString> isHome, Ticker ticker)
      throws IOException {
    files = FileStore.open(directory);
    this.remote = remote;
    this.isHome = isHome;
    verifiedFiles =
        CacheBuilder.newBuilder().ticker(ticker).expireAfterWrite(VERIFICATION_INTERVAL).build();
    recentNames =
        CacheBuilder.newBuilder().ticker(ticker).expireAfterWrite(UNRETAINED_TIMEOUT).build();
    files.listNames().forEach(name -> recentNames.put(name, true));
  }

  static List<ByteString> listDigests(LayoutManifest manifest) {
    return Stream.concat(
            manifest.getSegmentDigestsList().stream(), manifest.getTombstoneDigestsList().stream())
        .toList();
  }

  @Override
  public byte[] readFile(ByteString digest) throws IOException {
    return prepareRead(digest) ? readStoredFile(digest) : remote.readFile(digest);
  }

  @Override
  public byte[] readRanges(ShufflerRangesRequest request) throws IOException {
    return prepareRead(request.getDigest())
        ? readStoredRanges(request)
        : remote.readRanges(request);
  }

  /** Never fetches. Throws {@link NoSuchFileException} without an intact copy. */
  public byte[] readStoredFile(ByteString digest) throws IOException {
    try {
      return files.read(getName(digest), FORMAT);
    } catch (CorruptFileException e) {
      throw deleteCorruptFile(getName(digest), e);
    }
  }

  /** Like {@link #readStoredFile}, for some ranges. */
  byte[] readStoredRanges(ShufflerRangesRequest request) throws IOException {
    StoredFile file = verifyFile(request.getDigest());
    try (Arena arena = Arena.ofConfined();
        FileChannel channel = FileChannel.open(files.getPath(file.name()))) {
      return LayoutFileSource.copyRanges(
          channel.map(FileChannel.MapMode.READ_ONLY, 0, file.size(), arena), request);
    }
  }

  /** Returns those of {@code digests} whose home this worker is, and that it lacks. */
  List<ByteString> listMissingFiles(Collection<ByteString> digests) {
    return digests.stream().filter(isHome).filter(x -> !files.contains(getName(x))).toList();
  }

  /**
   * Fetches a file unless an intact copy is stored, whoever its homes are. It stays while a
   * retained epoch has it, and at least for {@link #UNRETAINED_TIMEOUT}.
   */
  public StoredFile storeFile(ByteString digest) throws IOException {
    String name = getName(digest);
    Lock lock = locks.get(name);
    lock.lock();
    try {
      recentNames.put(name, true);
      return verifyFile(digest);
    } catch (NoSuchFileException e) {
      StoredFile file = files.write(name, FORMAT, remote.readFile(digest));
      verifiedFiles.put(name, file);
      return file;
    } finally {
      lock.unlock();
    }
  }

  /** Deletes the files that are not among {@code retained}, and were not stored recently. */
  void deleteOtherFiles(Collection<ByteString> retained) throws IOException {
    Set<String> retainedNames =
        retained.stream().map(StoredLayouts::getName).collect(Collectors.toSet());
    for (String name : files.listNames()) {
      Lock lock = locks.get(name);
      lock.lock();
      try {
        if (!retainedNames.contains(name) && recentNames.getIfPresent(name) == null) {
          verifiedFiles.invalidate(name);
          files.delete(name);
        }
      } finally {
        lock.unlock();
      }
    }
  }

  /** Returns whether the file can be read from the disk. A full disk only prevents its storage. */
  private boolean prepareRead(ByteString digest) {
    try {
      var _ = isHome.test(digest) ? storeFile(digest) : verifyFile(digest);
      return true;
    } catch (IOException e) {
      LOGGER.debug("layout file {} is not stored: {}", getName(digest), e.getMessage());
      return false;
    }
  }

  private StoredFile verifyFile(ByteString digest) throws IOException {
    String name = getName(digest);
    Lock lock = locks.get(name);
    lock.lock();
    try {
      StoredFile file = verifiedFiles.getIfPresent(name);
      if (file == null || !files.contains(name)) {
        file = files.verify(name);
        verifiedFiles.put(name, file);
      }
      return file;
    } catch (CorruptFileException e) {
      throw deleteCorruptFile(name, e);
    } finally {
      lock.unlock();
    }
  }

  private NoSuchFileException deleteCorruptFile(String name, CorruptFileException cause)
      throws IOException {
    LOGGER.warn("deleting a layout file: {}", cause.getMessage());
    files.delete(name);
    return new NoSuchFileException(name);
  }

  private static String getName(ByteString digest) {
    return HexFormat.of().formatHex(digest.toByteArray());
  }
}
