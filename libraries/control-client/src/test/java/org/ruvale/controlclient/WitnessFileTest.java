package org.ruvale.controlclient;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.ruvale.wire.ControlPosition;
import org.ruvale.wire.ControlWitness;

class WitnessFileTest {
  private static final ControlPosition POSITION =
      ControlPosition.newBuilder().setIndex(7).setProposer(3).build();

  @Test
  void absentTruncatedAndForeignFilesWitnessNothing(@TempDir Path directory) throws IOException {
    Path path = directory.resolve(WitnessFile.DEFAULT_NAME);
    WitnessFile file = new WitnessFile(path, () -> "pilot");
    assertThat(file.readWitness()).isEqualTo(ControlWitness.getDefaultInstance());

    file.writeWitness(POSITION, 1000);
    assertThat(file.readWitness().getPosition()).isEqualTo(POSITION);
    assertThat(new WitnessFile(path, () -> "production").readWitness().hasPosition()).isFalse();

    byte[] content = Files.readAllBytes(path);
    for (int length = 0; length < content.length; length++) {
      Files.write(path, Arrays.copyOf(content, length));
      assertThat(file.readWitness().hasPosition()).isFalse();
    }
  }
}
