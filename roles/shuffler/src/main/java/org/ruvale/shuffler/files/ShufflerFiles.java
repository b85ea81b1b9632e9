package org.ruvale.shuffler.files;

import com.google.protobuf.ByteString;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import org.ruvale.protocol.layout.LayoutFileSource;
import org.ruvale.storage.FileFormat;
import org.ruvale.storage.FileStore;
import org.ruvale.storage.MappedFile;
import org.ruvale.storage.ReplicatedStore;
import org.ruvale.storage.StoredFile;

/**
 * A shuffler's segment, tombstone and ledger files, each named by the digest of its content. A read
 * fetches a missing or corrupt file from a peer. Thread-safe.
 */
public final class ShufflerFiles implements LayoutFileSource {
  public static final String DIRECTORY_NAME = "files";
  public static final FileFormat FORMAT = new FileFormat("shuffler", 1);

  /**
   * The files in the same directory that are not named by a digest, and have their own lifetime.
   */
  public static final String CIPHERTEXTS_PREFIX = "ciphertexts.";

  private final ReplicatedStore store;
  private final FileStore localStore;
  private final Map<String, Long> unreferencedSince = new HashMap<>();
  private final AtomicInteger suspensionCount = new AtomicInteger();

  public ShufflerFiles(ReplicatedStore store) {
    this.store = store;
    this.localStore = store.getLocalStore();
  }

  public ReplicatedStore getStore() {
    return store;
  }

  public static String getFileName(ByteString digest) {
    return HexFormat.of().formatHex(digest.toByteArray());
  }

  /** Stores {@code content} durably on this node and returns its digest. */
  public ByteString writeFile(byte[] content) throws IOException {
    ByteString digest = LayoutFileSource.computeDigest(content);
    protectFile(digest);
    localStore.write(getFileName(digest), FORMAT, content);
    return digest;
  }

  /** Restarts a file's grace period, and returns whether this node has the file. */
  public synchronized boolean protectFile(ByteString digest) {
    unreferencedSince.remove(getFileName(digest));
    return containsFile(digest);
  }

  public boolean containsFile(ByteString digest) {
    return localStore.contains(getFileName(digest));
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

  /** Verifies a local file, for a copy to a peer. */
  public StoredFile verifyFile(ByteString digest) throws IOException {
    return localStore.verify(getFileName(digest));
  }

  /**
   * Starts no grace period until the result is closed, since writing and copying the files of a
   * large epoch can take longer than one.
   */
  public Closeable suspendExpiry() {
    suspensionCount.incrementAndGet();
    return suspensionCount::decrementAndGet;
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
      if (!referencedNames.contains(name)
          && !name.startsWith(CIPHERTEXTS_PREFIX)
          && suspensionCount.get() == 0) {
        unreferencedSince.putIfAbsent(name, nowNanos);
      }
      if (nowNanos - unreferencedSince.getOrDefault(name, nowNanos) > gracePeriod.toNanos()) {
        localStore.delete(name);
        unreferencedSince.remove(name);
      }
    }
  }
}
