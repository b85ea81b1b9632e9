package org.ruvale.engine;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ChunkCoverageTest {
  @Test
  void acceptsOnlyEachChunkExactlyOnce() {
    assertThatCode(() -> checkChunks(2, 0, 1)).doesNotThrowAnyException();
    assertThatThrownBy(() -> checkChunks(0, 2)).hasMessageContaining("No lease counts");
    assertThatThrownBy(() -> checkChunks(0, 1)).hasMessageContaining("No lease counts");
    assertThatThrownBy(() -> checkChunks(0, 1, 1, 2)).hasMessageContaining("twice");
  }

  private static void checkChunks(int... chunkIndexes) {
    ChunkCoverage coverage = new ChunkCoverage(3);
    IntStream.of(chunkIndexes).forEach(coverage::addChunk);
    coverage.checkAtFirstTriple(true, List.of());
  }
}
