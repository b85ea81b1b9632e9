package org.ruvale.site;

import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.function.ToLongFunction;
import org.ruvale.protocol.control.ControlClient;
import org.ruvale.protocol.control.NetworkState;
import org.ruvale.protocol.control.SitePolicies;
import org.ruvale.protocol.file.AtomicFiles;
import org.ruvale.protocol.wire.ControlRegister;
import org.ruvale.protocol.wire.SiteUnchangedUploads;
import org.ruvale.site.ingest.UnchangedUploads;
import org.ruvale.site.log.BackupFiles;

/**
 * Keeps one of the site's registers equal in control and in a file of the replica, with a copy in
 * {@link BackupFiles}. The newer value wins, so a restore of control cannot revert it. One thread
 * synchronizes.
 */
final class RegisterCopy {
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

  private final ControlClient control;
  private final String key;
  private final Path file;
  private final BackupFiles backupFiles;
  private final String backupPrefix;
  private final ToLongFunction<ByteString> readUpdateTime;
  private volatile boolean isSynchronized;
  private ByteString backupValue = ByteString.EMPTY;
  private ByteString configuredValue = ByteString.EMPTY;

  /**
   * {@code readUpdateTime} returns the time of a value's last change; 0 for an empty or damaged
   * value.
   */
  private RegisterCopy(
      ControlClient control,
      String key,
      Path dataDirectory,
      String name,
      BackupFiles backupFiles,
      ToLongFunction<ByteString> readUpdateTime) {
    this.control = control;
    this.key = key;
    file = dataDirectory.resolve(name + ".v1");
    this.backupFiles = backupFiles;
    backupPrefix = name;
    this.readUpdateTime = readUpdateTime;
  }

  /**
   * Returns the copies of the token's version, the policy, and the idempotency keys of uploads
   * without a batch.
   */
  static List<RegisterCopy> createCopies(
      ControlClient control,
      String site,
      Path dataDirectory,
      BackupFiles backupFiles,
      int tokenVersion) {
    var tokenCopy =
        new RegisterCopy(
            control,
            IngestTokens.getRegisterKey(site),
            dataDirectory,
            "token-version",
            backupFiles,
            IngestTokens::parseVersion);
    tokenCopy.configuredValue = IngestTokens.formatVersion(tokenVersion);
    return List.of(
        tokenCopy,
        new RegisterCopy(
            control,
            SitePolicies.getRegisterKey(site),
            dataDirectory,
            "policy",
            backupFiles,
            value -> SitePolicies.parsePolicy(value).getUpdatedAtMillis()),
        new RegisterCopy(
            control,
            UnchangedUploads.getRegisterKey(site),
            dataDirectory,
            "unchanged-uploads",
            backupFiles,
            RegisterCopy::readUploadTime));
  }

  String getKey() {
    return key;
  }

  /** Returns whether control's value has been at least as new as the file since the start. */
  boolean isSynchronized() {
    return isSynchronized;
  }

  /** Copies the newer value, and then waits briefly for a change. */
  void synchronizeValue() throws IOException {
    ByteString current = getValue(control.getState());
    if (!isSynchronized) {
      restoreValue(configuredValue, current);
      backupValue = backupFiles.readLatestValue(backupPrefix);
      // The file has no checksum, so it counts only without a backup, as after an upgrade.
      if (backupValue.isEmpty() && Files.exists(file)) {
        restoreValue(ByteString.copyFrom(Files.readAllBytes(file)), current);
      }
    }
    restoreValue(backupValue, current);
    isSynchronized = true;
    if (isNewer(current, backupValue)) {
      backupFiles.replaceValue(backupPrefix, readUpdateTime.applyAsLong(current), current);
      backupValue = current;
      if (Files.notExists(file)
          || !Arrays.equals(Files.readAllBytes(file), current.toByteArray())) {
        AtomicFiles.write(file, current.toByteArray());
      }
    }
    control.awaitState(state -> !getValue(state).equals(current), POLL_INTERVAL);
  }

  private void restoreValue(ByteString stored, ByteString current) {
    if (isNewer(stored, current)) {
      ControlRegister register = control.readRegister(key);
      if (isNewer(stored, register.getValue())) {
        control.writeRegister(key, register.getVersion(), stored);
      }
      // Requests are checked against the cached state.
      checkState(
          control.awaitState(state -> !isNewer(stored, getValue(state)), POLL_INTERVAL).isPresent(),
          "The cached state still has an older value of %s",
          key);
    }
  }

  private boolean isNewer(ByteString value, ByteString other) {
    return readUpdateTime.applyAsLong(value) > readUpdateTime.applyAsLong(other);
  }

  private ByteString getValue(NetworkState state) {
    return state.findRegister(key).map(ControlRegister::getValue).orElse(ByteString.EMPTY);
  }

  private static long readUploadTime(ByteString value) {
    try {
      return SiteUnchangedUploads.parseFrom(value).getUpdatedAtMillis();
    } catch (InvalidProtocolBufferException e) {
      return 0;
    }
  }
}
