package org.ruvale.verification.privacy;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.ruvale.synthetic.Population;

class SortedFilesTest {
  @Test
  void mixIndexDisclosesTheSortColumnOnlyInFileOrder() {
    assertThat(new SortedFiles(new Population(150_000, 7, Population.DEFAULT_SITES)).guessValues())
        .hasSize(3)
        .allSatisfy((_, result) -> {
          assertThat(result.fileOrder()).isGreaterThan(2 * result.topValueGuess());
          assertThat(result.keyedOrder()).isLessThan(result.topValueGuess() + 0.2);
        });
  }
}
