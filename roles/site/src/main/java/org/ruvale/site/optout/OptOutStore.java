package org.ruvale.site.optout;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.InstantSource;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.ruvale.controlclient.ControlClient;
import org.ruvale.controlclient.ControlException;
import org.ruvale.controlclient.NetworkState;
import org.ruvale.error.ErrorCode;
import org.ruvale.site.log.BackupFiles;
import org.ruvale.wire.ControlRegister;
import org.ruvale.wire.SiteOptOutChange;

/**
 * Keeps each change of the site's opt-outs both in control and in {@code segments/}. Changes are
 * immutable and merge by union, so no restore undoes one that any copy still has. Thread-safe.
 */
public final class OptOutStore {
  private static final String FILE_PREFIX = "opt-out";

  private final String keyPrefix;
  private final ControlClient control;
  private final BackupFiles files;
  private final HashFunction hashFunction;
  private final InstantSource clock;

  /** The changes that have a file, by the key of their register. */
  private final NavigableMap<String, SiteOptOutChange> changes = new TreeMap<>();

  private volatile OptOutList list;
  private volatile boolean isSynchronized;

  public OptOutStore(
      String site,
      ControlClient control,
      BackupFiles files,
      HashFunction hashFunction,
      InstantSource clock) {
    keyPrefix = "site/" + site + "/opt-outs/";
    this.control = control;
    this.files = files;
    this.hashFunction = hashFunction;
    this.clock = clock;
    list = new OptOutList(hashFunction, List.of());
  }

  /** Returns the list as of the last synchronization. */
  public OptOutList getList() {
    return list;
  }

  /** Returns the list after its first {@code changeCount} changes. */
  public synchronized OptOutList getEarlierList(int changeCount) {
    return new OptOutList(hashFunction, changes.values().stream().limit(changeCount).toList());
  }

  /** Returns whether control and the files have been merged since the start. */
  public boolean isSynchronized() {
    return isSynchronized;
  }

  /** Returns the list with every change that was stored before this call. */
  public OptOutList readList() {
    return synchronizeList(control.readState());
  }

  /** Copies the changes that {@code state} or the files lack, and returns the list of all. */
  public synchronized OptOutList synchronizeList(NetworkState state) {
    try {
      if (!isSynchronized) {
        for (ByteString value : files.readValues(FILE_PREFIX)) {
          SiteOptOutChange change = SiteOptOutChange.parseFrom(value);
          changes.put(getKey(change), change);
        }
      }
      for (ControlRegister register : state.listRegisters(keyPrefix)) {
        if (!changes.containsKey(register.getKey())) {
          storeFile(SiteOptOutChange.parseFrom(register.getValue()));
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    if (list.getChangeCount() != changes.size()) {
      list = new OptOutList(hashFunction, changes.values());
    }
    changes.forEach((key, change) -> {
      if (state.findRegister(key).isEmpty()) {
        var _ = createRegister(change);
      }
    });
    isSynchronized = true;
    return list;
  }

  /** Stores {@code newChanges} in order, after all known ones, and returns the list with them. */
  public synchronized OptOutList appendChanges(List<SiteOptOutChange.Builder> newChanges) {
    long timeMillis =
        Math.max(
            clock.millis(), changes.isEmpty() ? 0 : changes.lastEntry().getValue().getTimeMillis());
    for (SiteOptOutChange.Builder change : newChanges) {
      do {
        change.setTimeMillis(++timeMillis);
      } while (!createRegister(change.build()));
    }
    return readList();
  }

  private void storeFile(SiteOptOutChange change) throws IOException {
    files.storeValue(
        FILE_PREFIX + "-" + computeDigest(change), change.getTimeMillis(), change.toByteString());
    changes.put(getKey(change), change);
  }

  /** Returns false if control has that change. */
  private boolean createRegister(SiteOptOutChange change) {
    try {
      control.writeRegister(getKey(change), 0, change.toByteString());
      return true;
    } catch (ControlException e) {
      if (!e.hasCode(ErrorCode.CONFLICT)) {
        throw e;
      }
      return false;
    }
  }

  /** Keys sort by time. After a clock fault and a restore, two changes can have the same time. */
  String getKey(SiteOptOutChange change) {
    return "%s%016d-%s".formatted(keyPrefix, change.getTimeMillis(), computeDigest(change));
  }

  private static String computeDigest(SiteOptOutChange change) {
    return Hashing.sha256().hashBytes(change.toByteArray()).toString().substring(0, 32);
  }
}
