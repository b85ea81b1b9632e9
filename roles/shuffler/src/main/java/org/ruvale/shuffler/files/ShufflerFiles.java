package org.ruvale.shuffler.files;

import com.google.protobuf.ByteString;
import io.grpc.BindableService;
import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.ruvale.layout.LayoutFileSource;
import org.ruvale.node.TaskGroup;
import org.ruvale.shuffler.runtime.ShufflerPool;
import org.ruvale.storage.CorruptFileException;
import org.ruvale.storage.FileFormat;
import org.ruvale.storage.FileStore;
import org.ruvale.storage.MappedFile;
import org.ruvale.storage.ReplicatedStore;
import org.ruvale.storage.StoredFile;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A shuffler's segment, tombstone and ledger files, each named by the digest of its content and
 * kept by its two owners. A read fetches a missing or corrupt file from a peer. Thread-safe.
 */
public final class ShufflerFiles implements LayoutFileSource {
  public static final String DIRECTORY_NAME = "files";
  public static final FileFormat FORMAT = new FileFormat("shuffler", 1);

  /**
   * The files in the same directory that are not named by a digest, and have their own lifetime.
   */
  public static final String CIPHERTEXTS_PREFIX = "ciphertexts.";

  private static final Logger LOGGER = LoggerFactory.getLogger(ShufflerFiles.class);
  private static final int OWNER_COUNT = 2;

  private final ShufflerPool pool;
  private final ReplicatedStore store;
  private final FileStore localStore;
  private final Map<String, Long> unreferencedSince = new HashMap<>();

  public ShufflerFiles(ReplicatedStore store, ShufflerPool pool) {
    this.pool = pool;
    this.store = store;
    this.localStore = store.getLocalStore();
  }

  public ReplicatedStore getStore() {
    return store;
  }

  public ShufflerPool getPool() {
    return pool;
  }

  /** Returns the service through which peers read and copy files. */
  public BindableService createStorageService() {
    return store.createService(this::restartGracePeriod);
  }

  public static ByteString getDigest(StoredFile file) {
    return ByteString.fromHex(file.name());
  }

  public static String getFileName(ByteString digest) {
    return HexFormat.of().formatHex(digest.toByteArray());
  }

  /** Stores {@code content} durably on this node and its live owners, and returns its digest. */
  public ByteString writeFile(byte[] content) throws IOException, InterruptedException {
    StoredFile file = writeLocalFile(content);
    copyToOwners(file);
    return getDigest(file);
  }

  public StoredFile writeLocalFile(byte[] content) throws IOException {
    String name = getFileName(LayoutFileSource.computeDigest(content));
    restartGracePeriod(name);
    return localStore.write(name, FORMAT, content);
  }

  /**
   * Copies a local file to the first two shufflers of its ranking that accept it, and returns
   * whether a peer has it. Without one the work goes on: every file can be recomputed from the
   * sites, an owner that returns fetches it, and a worker gets a layout file before its
   * publication.
   */
  public boolean copyToOwners(StoredFile file) throws IOException, InterruptedException {
    List<String> candidates = pool.rankShufflers(file.name(), Duration.ZERO);
    int copyCount = 0;
    for (int start = 0, end; copyCount < OWNER_COUNT && start < candidates.size(); start = end) {
      end = Math.min(candidates.size(), start + OWNER_COUNT - copyCount);
      copyCount += copyToShufflers(file, candidates.subList(start, end));
    }
    return copyCount == OWNER_COUNT;
  }

  /** Copies a file that this node or a peer has to its owners; see {@link #copyToOwners}. */
  public boolean replicateFile(ByteString digest) throws IOException, InterruptedException {
    mapFile(digest).close();
    return copyToOwners(localStore.verify(getFileName(digest)));
  }

  /**
   * Returns the owners of a file; a shuffler stays one while it is down for {@code maxDowntime}.
   */
  public List<String> listOwners(String name, Duration maxDowntime) {
    return pool.rankShufflers(name, maxDowntime).stream().limit(OWNER_COUNT).toList();
  }

  /**
   * Deletes this node's copy of a file if both {@code owners} confirm theirs, or if it is corrupt.
   */
  public void deleteSurplusCopy(String name, List<String> owners)
      throws IOException, InterruptedException {
    try {
      if (pool.listLiveShufflers().containsAll(owners)
          && copyToShufflers(localStore.verify(name), owners) == OWNER_COUNT) {
        localStore.delete(name);
      }
    } catch (CorruptFileException e) {
      localStore.delete(name);
    }
  }

  public boolean containsFile(ByteString digest) {
    return localStore.contains(getFileName(digest));
  }

  /** Returns whether this node's copy is absent or corrupt, and not merely unreadable now. */
  boolean isLocalCopyLost(ByteString digest) {
    try {
      var _ = localStore.verify(getFileName(digest));
      return false;
    } catch (IOException e) {
      return e instanceof NoSuchFileException || e instanceof CorruptFileException;
    }
  }

  public MappedFile mapFile(ByteString digest) throws IOException {
    // The name fixes the content, so any copy with a valid checksum is the expected one.
    return store.map(getFileName(digest), _ -> true, FORMAT);
  }

  @Override
  public byte[] readFile(ByteString digest) throws IOException {
    try (MappedFile file = mapFile(digest)) {
      return file.toByteArray();
    }
  }

  /**
   * Deletes the files that every call has found unreferenced for {@code gracePeriod}, which spares
   * the files of an epoch that is about to be published.
   */
  public synchronized void deleteUnreferencedFiles(
      Set<ByteString> referencedDigests, long nowNanos, Duration gracePeriod) throws IOException {
    Set<String> referencedNames =
        referencedDigests.stream().map(ShufflerFiles::getFileName).collect(Collectors.toSet());
    unreferencedSince.keySet().removeAll(referencedNames);
    for (String name : localStore.listNames()) {
      if (!referencedNames.contains(name) && !name.startsWith(CIPHERTEXTS_PREFIX)) {
        unreferencedSince.putIfAbsent(name, nowNanos);
      }
      if (nowNanos - unreferencedSince.getOrDefault(name, nowNanos) > gracePeriod.toNanos()) {
        localStore.delete(name);
        unreferencedSince.remove(name);
      }
    }
  }

  private synchronized void restartGracePeriod(String name) {
    unreferencedSince.remove(name);
  }

  /** Returns how many of {@code shufflers} have a local file after concurrent copies. */
  private int copyToShufflers(StoredFile file, List<String> shufflers)
      throws IOException, InterruptedException {
    try (TaskGroup tasks = new TaskGroup()) {
      return Collections.frequency(
          TaskGroup.awaitResults(
              shufflers.stream()
                  .map(shuffler -> tasks.startTask(() -> copyFile(file, shuffler)))
                  .toList()),
          true);
    }
  }

  private boolean copyFile(StoredFile file, String shuffler) {
    try {
      return shuffler.equals(pool.getSelfName())
          || pool.callPeer(
              shuffler,
              channel -> {
                store.requestCopy(file, channel);
                return true;
              });
    } catch (StatusRuntimeException e) {
      LOGGER.warn("Copying a file to {} failed: {}", shuffler, e.getMessage());
      return false;
    }
  }
}
