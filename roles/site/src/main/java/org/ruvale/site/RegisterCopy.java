package org.ruvale.site;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.function.BinaryOperator;
import java.util.function.ToLongFunction;
import org.ruvale.controlclient.ControlClient;
import org.ruvale.controlclient.NetworkState;
import org.ruvale.controlclient.SitePolicies;
import org.ruvale.file.AtomicFiles;
import org.ruvale.site.ingest.UnchangedUploads;
import org.ruvale.site.log.BackupFiles;
import org.ruvale.wire.ControlRegister;
import org.ruvale.wire.SitePolicy;
import org.ruvale.wire.SiteUnchangedUploads;

/**
 * Keeps one of the site's registers equal in control and in a file of the replica, with a copy in
 * {@link BackupFiles}. The newer value wins, or two policies are merged, so a restore of control
 * cannot revert it. One thread synchronizes.
 */
final class RegisterCopy {
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);
  private static final Duration CHANGE_TIMEOUT = Duration.ofMinutes(1);

  private final ControlClient control;
  private final String key;
  private final Path file;
  private final BackupFiles backupFiles;
  private final String backupPrefix;
  private final ToLongFunction<ByteString> readUpdateTime;
  private BinaryOperator<ByteString> mergeValues =
      (stored, current) -> isNewer(stored, current) ? stored : current;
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
    var policyCopy =
        new RegisterCopy(
            control,
            SitePolicies.getRegisterKey(site),
            dataDirectory,
            "policy",
            backupFiles,
            value -> SitePolicies.parsePolicy(value).getUpdatedAtMillis());
    policyCopy.mergeValues = RegisterCopy::mergePolicies;
    return List.of(
        tokenCopy,
        policyCopy,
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

  /** Copies the newer value, and then waits for a change. */
  void synchronizeValue() throws IOException {
    if (!isSynchronized) {
      restoreValue(configuredValue);
      // A backup that was copied into a used directory can add a lost value below the newest one.
      List<ByteString> values = backupFiles.readValues(backupPrefix);
      values.forEach(this::restoreValue);
      backupValue = values.isEmpty() ? ByteString.EMPTY : values.getFirst();
      // The file has no checksum, so it counts only without a backup, as after an upgrade.
      if (backupValue.isEmpty() && Files.exists(file)) {
        restoreValue(ByteString.copyFrom(Files.readAllBytes(file)));
      }
    }
    ByteString current = restoreValue(backupValue);
    isSynchronized = true;
    if (isNewer(current, backupValue)) {
      backupFiles.replaceValue(backupPrefix, readUpdateTime.applyAsLong(current), current);
      backupValue = current;
      if (Files.notExists(file)
          || !Arrays.equals(Files.readAllBytes(file), current.toByteArray())) {
        AtomicFiles.write(file, current.toByteArray());
      }
    }
    control.awaitState(state -> !getValue(state).equals(current), CHANGE_TIMEOUT);
  }

  /** Merges {@code stored} into the register, and returns a value of it that includes the merge. */
  private ByteString restoreValue(ByteString stored) {
    ByteString current = getValue(control.getState());
    if (isMerged(stored, current)) {
      return current;
    }
    ControlRegister register = control.readRegister(key);
    if (!isMerged(stored, register.getValue())) {
      control.writeRegister(
          key, register.getVersion(), mergeValues.apply(stored, register.getValue()));
    }
    // Requests are checked against the cached state.
    return control
        .awaitState(state -> isMerged(stored, getValue(state)), POLL_INTERVAL)
        .map(this::getValue)
        .orElseThrow(
            () -> new IllegalStateException("The cached state still has an older value of " + key));
  }

  private boolean isMerged(ByteString stored, ByteString current) {
    return mergeValues.apply(stored, current).equals(current);
  }

  private static ByteString mergePolicies(ByteString stored, ByteString current) {
    SitePolicy currentPolicy = SitePolicies.parsePolicy(current);
    SitePolicy merged = SitePolicies.mergePolicies(SitePolicies.parsePolicy(stored), currentPolicy);
    return merged.equals(currentPolicy) ? current : merged.toByteString();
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
