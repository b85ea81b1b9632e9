package org.ruvale.shuffler.epoch;

import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.Set;
import org.ruvale.controlclient.ControlException;
import org.ruvale.controlclient.NetworkState;
import org.ruvale.layout.RetainedManifests;
import org.ruvale.shuffler.files.ShufflerFiles;
import org.ruvale.shuffler.mix.CiphertextTasks;
import org.ruvale.shuffler.mix.StoredCiphertexts;
import org.ruvale.wire.ControlLease;
import org.ruvale.wire.LayoutManifest;
import org.ruvale.wire.ShufflerGeneration;
import org.ruvale.wire.ShufflerUnpublishedFiles;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps on this node exactly its share of the files of the retained epochs, the ledger and the
 * acknowledged batches: it fetches missing and corrupt ones from peers, and deletes all others. It
 * runs on every shuffler.
 */
public final class FileReconciler {
  private static final Logger LOGGER = LoggerFactory.getLogger(FileReconciler.class);
  private static final Duration PASS_INTERVAL = Duration.ofSeconds(2);
  private static final Duration SCRUB_INTERVAL = Duration.ofHours(1);

  private final ShufflerContext context;
  private final CiphertextTasks ciphertextTasks;
  private final RetainedManifests manifests;
  private long nextScrubNanos = System.nanoTime();
  private volatile int missingFileCount = -1;
  private volatile long checkedEpoch;

  /** The owned files that were missing or corrupt in the last pass, and that no peer supplied. */
  private volatile Set<ByteString> missingDigests = Set.of();

  public FileReconciler(ShufflerContext context, CiphertextTasks ciphertextTasks) {
    this.context = context;
    this.ciphertextTasks = ciphertextTasks;
    manifests = new RetainedManifests(context.control());
  }

  static Set<ByteString> listLayoutDigests(LayoutManifest manifest) {
    Set<ByteString> digests = new LinkedHashSet<>(manifest.getSegmentDigestsList());
    digests.addAll(manifest.getTombstoneDigestsList());
    return digests;
  }

  static Set<ByteString> listDigests(LayoutManifest manifest, ShufflerGeneration generation) {
    Set<ByteString> digests = listLayoutDigests(manifest);
    generation.getLedgerFilesList().forEach(file -> digests.add(file.getDigest()));
    return digests;
  }

  /** Returns the number of files that no peer supplied, or -1 until the first pass has ended. */
  public int getMissingFileCount() {
    return missingFileCount;
  }

  /** Returns the latest epoch that {@link #getMissingFileCount} accounts for. */
  public long getCheckedEpoch() {
    return checkedEpoch;
  }

  /** Returns whether this node has a copy of a file that it has not found corrupt. */
  public boolean hasFile(ByteString digest) {
    return context.files().containsFile(digest) && !missingDigests.contains(digest);
  }

  /** Runs until the thread is interrupted. */
  public void runReconciliation() throws InterruptedException {
    while (true) {
      try {
        runPass();
      } catch (IOException | ControlException | StatusRuntimeException e) {
        LOGGER.warn("Checking the files failed: {}", e.getMessage());
      } catch (RuntimeException e) {
        LOGGER.error("Checking the files failed", e);
      }
      Thread.sleep(missingFileCount < 0 ? PASS_INTERVAL.dividedBy(10) : PASS_INTERVAL);
    }
  }

  private void runPass() throws IOException, InterruptedException {
    context.files().getPool().evictExpiredEntries();
    // In this order, so that a file that is published meanwhile is in one of the two answers.
    ControlLease lease = context.control().readState().lease();
    Optional<ShufflerUnpublishedFiles> unpublished =
        context.unpublishedFiles().fetchFrom(lease.getHolder());
    NetworkState state = context.control().readState();
    Set<ByteString> digests =
        listDigests(
            LayoutManifest.parseFrom(state.latestEpoch().getLayout()),
            LinkageRegisters.parseState(state).getGeneration());
    Set<ByteString> layoutDigests = new HashSet<>();
    for (LayoutManifest manifest : manifests.readManifests(state.retainedEpochs())) {
      layoutDigests.addAll(listLayoutDigests(manifest));
    }
    digests.addAll(layoutDigests);
    if (unpublished.isPresent() && lease.getToken() == state.lease().getToken()) {
      context
          .files()
          .deleteUnreferencedFiles(
              Sets.union(digests, Set.copyOf(unpublished.get().getDigestsList())),
              System.nanoTime(),
              Duration.ofSeconds(context.getSettings().fileGraceSeconds())
                  .plusMillis(unpublished.get().getMaxAgeMillis()));
    }
    Backlog backlog = context.createBacklog(state);
    StoredCiphertexts ciphertexts =
        context.openCiphertexts(
            context.getPublishedGeneration(backlog),
            site -> backlog.listNewParts(backlog.getAcknowledged(site)));
    missingFileCount =
        reconcileFiles(digests, layoutDigests)
            + ciphertexts.fetchMissingFiles(ciphertextTasks, context::isOwned);
    checkedEpoch = state.latestEpoch().getNumber();
  }

  /** Fetches the owned files and deletes the others. Returns how many no peer supplied. */
  private int reconcileFiles(Set<ByteString> digests, Set<ByteString> layoutDigests)
      throws IOException, InterruptedException {
    boolean scrubbing = System.nanoTime() - nextScrubNanos >= 0;
    if (scrubbing) {
      nextScrubNanos = System.nanoTime() + SCRUB_INTERVAL.toNanos();
    }
    Set<ByteString> missing = new HashSet<>();
    for (ByteString digest : digests) {
      String name = ShufflerFiles.getFileName(digest);
      if (!context.isOwned(name)) {
        if (context.files().containsFile(digest)) {
          context.files().deleteSurplusCopy(name, context.listOwners(name));
        }
      } else if (scrubbing || !hasFile(digest)) {
        try {
          fetchFile(digest, layoutDigests.contains(digest));
        } catch (IOException e) {
          LOGGER.debug("A file is missing: {}", e.getMessage());
          missing.add(digest);
        }
      }
    }
    missingDigests = missing;
    int missingCount = missing.size();
    if (missingCount > Math.max(0, missingFileCount)) {
      LOGGER.warn("{} files are missing or corrupt, and no live peer has them", missingCount);
    }
    return missingCount;
  }

  /** Workers also store layout files, and must not learn the digests of others. */
  private void fetchFile(ByteString digest, boolean isLayoutFile) throws IOException {
    try {
      context.files().mapFile(digest).close();
    } catch (IOException e) {
      if (!isLayoutFile) {
        throw e;
      }
      new LayoutCopies(context).recoverFile(digest);
    }
  }
}
