package org.ruvale.site.ingest;

import static java.util.Objects.requireNonNullElse;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.time.InstantSource;
import java.util.Optional;
import java.util.function.Predicate;
import org.ruvale.controlclient.ControlClient;
import org.ruvale.controlclient.ControlException;
import org.ruvale.error.ErrorCode;
import org.ruvale.site.segment.BatchSummary;
import org.ruvale.site.segment.RowChanges;
import org.ruvale.wire.ControlRegister;
import org.ruvale.wire.SiteUnchangedUpload;
import org.ruvale.wire.SiteUnchangedUploads;

/**
 * The latest uploads of a site that changed no record. They are kept outside its batch log, as a
 * batch would cause an epoch.
 */
public record UnchangedUploads(String site, ControlClient control, InstantSource clock) {
  private static final int MAX_UPLOAD_COUNT = 1000;

  public static String getRegisterKey(String site) {
    return "site/" + site + "/unchanged-uploads";
  }

  static BatchSummary summarizeUpload(SiteUnchangedUpload upload) {
    var changes =
        new RowChanges(
            0,
            0,
            0,
            upload.getUnchanged(),
            upload.getReplacedInFile(),
            upload.getUnknownWithdrawals(),
            upload.getOptedOut(),
            null);
    return new BatchSummary(changes.countFileRows(), changes, null);
  }

  Optional<SiteUnchangedUpload> findLatest(Predicate<SiteUnchangedUpload> isSelected) {
    return parseUploads(control.readRegister(getKey()).getValue())
        .getUploadsList()
        .reversed()
        .stream()
        .filter(isSelected)
        .findFirst();
  }

  void addUpload(String batchId, ByteString uploadDigest, long endRow, RowChanges changes) {
    var upload =
        SiteUnchangedUpload.newBuilder()
            .setBatchId(batchId)
            .setUploadDigest(uploadDigest)
            .setEndRow(endRow)
            .setUnchanged(changes.unchanged())
            .setOptedOut(requireNonNullElse(changes.optedOut(), 0L))
            .setReplacedInFile(changes.replacedInFile())
            .setUnknownWithdrawals(changes.unknownWithdrawals());
    while (true) {
      ControlRegister register = control.readRegister(getKey());
      var uploads = parseUploads(register.getValue()).toBuilder().addUploads(upload);
      uploads.setUpdatedAtMillis(Math.max(clock.millis(), uploads.getUpdatedAtMillis() + 1));
      if (uploads.getUploadsCount() > MAX_UPLOAD_COUNT) {
        uploads.removeUploads(0);
      }
      try {
        control.writeRegister(getKey(), register.getVersion(), uploads.build().toByteString());
        return;
      } catch (ControlException e) {
        if (!e.hasCode(ErrorCode.CONFLICT)) {
          throw e;
        }
      }
    }
  }

  private String getKey() {
    return getRegisterKey(site);
  }

  private SiteUnchangedUploads parseUploads(ByteString value) {
    try {
      return SiteUnchangedUploads.parseFrom(value);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("The register " + getKey() + " is malformed", e);
    }
  }
}
