package org.ruvale.control;

import java.io.IOException;
import java.time.InstantSource;
import org.jspecify.annotations.Nullable;
import org.ruvale.control.state.ControlState;
import org.ruvale.controlclient.WitnessFile;
import org.ruvale.wire.ControlPosition;
import org.ruvale.wire.ControlWitness;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a member's {@link WitnessFile} at its applied position. One thread renews it. */
final class MemberWitness {
  private static final Logger LOG = LoggerFactory.getLogger(MemberWitness.class);

  /**
   * A control node's own settings.
   *
   * @param witnessFile relative to node.yaml; best on storage that no snapshot of the machine has
   */
  record Settings(String witnessFile) {
    static final Settings DEFAULT = new Settings(WitnessFile.DEFAULT_NAME);
  }

  /** Commits a {@code report_witness} command, or throws. */
  interface Reporter {
    void reportWitness(ControlWitness witness) throws IOException;
  }

  private final WitnessFile file;
  private final ControlState state;
  private final InstantSource clock;
  private final Reporter reporter;
  private volatile @Nullable ControlWitness unreported;
  private ControlPosition writtenPosition = ControlPosition.getDefaultInstance();
  private volatile boolean failing;

  MemberWitness(WitnessFile file, ControlState state, InstantSource clock, Reporter reporter) {
    this.file = file;
    this.state = state;
    this.clock = clock;
    this.reporter = reporter;
  }

  /** Reads the file. Call it before the member starts. */
  void loadWitness() throws IOException {
    unreported = file.readWitness();
  }

  /** Returns whether the applied history lacks the file's position, and nobody knows that yet. */
  boolean hasUnreportedLoss() {
    ControlWitness witness = unreported;
    return witness != null && !state.containsPosition(witness.getPosition());
  }

  boolean isFailing() {
    return failing;
  }

  /** Reports a loss, and then stores the applied position. The member must have caught up. */
  void renewWitness() {
    try {
      ControlWitness witness = unreported;
      if (witness != null && hasUnreportedLoss()) {
        reporter.reportWitness(witness);
      }
      unreported = null;
      ControlPosition position = state.getView().position();
      if (!position.equals(writtenPosition)) {
        file.writeWitness(position, clock.millis());
        writtenPosition = position;
      }
      failing = false;
    } catch (IOException e) {
      if (!failing) {
        LOG.warn("Cannot renew the witness {}: {}", file.path(), e.toString());
      }
      failing = true;
    }
  }
}
