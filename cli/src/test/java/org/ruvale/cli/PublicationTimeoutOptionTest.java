package org.ruvale.cli;

import static java.time.Duration.ofHours;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class PublicationTimeoutOptionTest {
  private static final Instant NOW = Instant.parse("2027-01-01T00:00:00Z");

  @Test
  void defaultTimeoutIsAnHourFromTheLaterOfNowAndTheMixEnd() {
    var option = CommandLine.populateCommand(new PublicationTimeoutOption());
    assertThat(option.computeDeadline(NOW, NOW.plus(ofHours(24)))).isEqualTo(NOW.plus(ofHours(25)));
    assertThat(option.computeDeadline(NOW, NOW.minus(ofHours(5)))).isEqualTo(NOW.plus(ofHours(1)));
  }

  @Test
  void explicitTimeoutIgnoresTheMixEnd() {
    var option = CommandLine.populateCommand(new PublicationTimeoutOption(), "--timeout", "5");
    assertThat(option.computeDeadline(NOW, NOW.plus(ofHours(24)))).isEqualTo(NOW.plusSeconds(5));
  }
}
