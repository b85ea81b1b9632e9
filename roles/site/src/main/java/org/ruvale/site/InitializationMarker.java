package org.ruvale.site;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.BooleanSupplier;
import org.ruvale.controlclient.ControlClient;
import org.ruvale.controlclient.ControlException;
import org.ruvale.controlclient.NetworkState;
import org.ruvale.controlclient.Restores;
import org.ruvale.error.ErrorCode;
import org.ruvale.file.AtomicFiles;

/**
 * Distinguishes a new site from one that has lost all its disks, of which a backup of control can
 * have no batch either. Only the set-up of a new site creates the file {@code new-site}. The first
 * start exchanges it for a file in {@code segments/}, and then writes a register. A later replica
 * gets that file from a peer or from a backup.
 */
final class InitializationMarker {
  private final Path file;
  private final Path newSiteFile;
  private final String registerKey;
  private final String replica;
  private final ControlClient control;

  /** A file that is copied into a running replica does not count, as its batches are not read. */
  private volatile boolean isPresent;

  private volatile boolean hasChecked;

  InitializationMarker(
      SiteDirectory directory, String site, String replica, ControlClient control) {
    file = directory.getInitializationMarkerFile();
    newSiteFile = directory.getNewSiteFile();
    registerKey = "site/" + site + "/initialized";
    this.replica = replica;
    this.control = control;
    isPresent = Files.exists(file);
  }

  boolean isPresent() {
    return isPresent;
  }

  /** Returns whether the replica has the marker, or knows that the site is not new. */
  boolean hasChecked() {
    return hasChecked || isPresent;
  }

  /**
   * Creates the file and the register where they are missing. One thread calls this in a loop.
   *
   * @param hasBatches whether this replica has a batch
   * @param confirmHistory returns whether a peer has the marker
   */
  void synchronizeMarker(boolean hasBatches, BooleanSupplier confirmHistory) throws IOException {
    if (!isPresent) {
      if (!hasBatches) {
        checkSiteIsNewOrConfirmed(confirmHistory);
      }
      AtomicFiles.write(file, new byte[0]);
      isPresent = true;
    }
    if (Files.deleteIfExists(newSiteFile)) {
      AtomicFiles.syncParent(newSiteFile);
    }
    if (control.getState().findRegister(registerKey).isEmpty()) {
      try {
        control.writeRegister(registerKey, 0, ByteString.copyFromUtf8("1"));
      } catch (ControlException e) {
        // After a conflict, another replica has written the register.
        if (!e.hasCode(ErrorCode.CONFLICT)) {
          throw e;
        }
      }
    }
  }

  private void checkSiteIsNewOrConfirmed(BooleanSupplier confirmHistory) throws IOException {
    NetworkState state = control.readState();
    // During a restore, the register can be among the lost entries.
    boolean isNew =
        Files.exists(newSiteFile)
            && state.findRegister(registerKey).isEmpty()
            && !Restores.awaitsReport(Restores.getRestore(state), replica);
    if (!isNew && !confirmHistory.getAsBoolean()) {
      hasChecked = true;
      throw new IOException(describeAbsence());
    }
  }

  String describeAbsence() {
    return ("The site may have had batches that control lacks, and no running replica has its"
            + " original segments/. Start a replica that has it, or restore it from a backup and"
            + " restart. To start without earlier records, create the empty file %s and restart")
        .formatted(file);
  }
}
