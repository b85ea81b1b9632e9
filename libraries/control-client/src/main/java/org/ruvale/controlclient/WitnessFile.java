package org.ruvale.controlclient;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.function.Supplier;
import org.ruvale.file.AtomicFiles;
import org.ruvale.wire.ControlPosition;
import org.ruvale.wire.ControlRequest;
import org.ruvale.wire.ControlResponse;
import org.ruvale.wire.ControlWitness;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A position of control's log that is stored outside all data directories, so that it shows a
 * rollback of all of them. See docs/design/control.md.
 */
public record WitnessFile(Path path, Supplier<String> caCertificate) {
  /** The name beside a control member's node.yaml, and in an administrator's profile. */
  public static final String DEFAULT_NAME = "control-witness";

  private static final Logger LOG = LoggerFactory.getLogger(WitnessFile.class);
  private static final int FORMAT_VERSION = 1;

  /**
   * Returns the stored witness; one at index 0 if the file is absent or corrupt, or was left by
   * another network.
   */
  public ControlWitness readWitness() throws IOException {
    try {
      ControlWitness witness = ControlWitness.parseFrom(Files.readAllBytes(path));
      if (witness.getFormatVersion() == FORMAT_VERSION
          && witness.getAuthorityDigest().equals(hashAuthority())) {
        return witness;
      }
      LOG.warn("Ignoring the witness {}, which has another format_version or authority", path);
      return ControlWitness.getDefaultInstance();
    } catch (NoSuchFileException e) {
      return ControlWitness.getDefaultInstance();
    } catch (InvalidProtocolBufferException e) {
      LOG.warn("Ignoring the corrupt witness {}: {}", path, e.getMessage());
      return ControlWitness.getDefaultInstance();
    }
  }

  /** Stores and returns the witness that control had {@code position} at {@code timeMillis}. */
  public ControlWitness writeWitness(ControlPosition position, long timeMillis) throws IOException {
    ControlWitness witness =
        ControlWitness.newBuilder()
            .setFormatVersion(FORMAT_VERSION)
            .setPosition(position)
            .setTimeMillis(timeMillis)
            .setAuthorityDigest(hashAuthority())
            .build();
    AtomicFiles.write(path, witness.toByteArray());
    return witness;
  }

  /**
   * Reports the stored position if control has lost it, and then stores the current one. A file
   * that cannot be read or written, as in a read-only profile, is only logged.
   */
  public void renewWitness(ControlClient control) {
    try {
      ControlWitness witness = readWitness();
      ControlResponse response =
          control.executeRequest(
              ControlRequest.newBuilder().setGetLastIndex(witness.getPosition().getProposer()));
      if (witness.getPosition().getIndex() > response.getLastIndex()) {
        control.executeRequest(ControlRequest.newBuilder().setReportWitness(witness));
      }
      writeWitness(response.getPosition(), response.getTimeMillis());
    } catch (IOException e) {
      LOG.warn("Cannot renew the witness {}: {}", path, e.toString());
    }
  }

  private ByteString hashAuthority() {
    return ByteString.copyFrom(Hashing.sha256().hashString(caCertificate.get(), UTF_8).asBytes());
  }
}
