package org.ruvale.aggregator.session;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import com.google.common.hash.HashCode;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.ruvale.aggregator.session.BatchCheckpoints.Checkpoint;
import org.ruvale.circuit.QueryCircuit.BatchResult;

class BatchCheckpointsTest {
  @Test
  void selectsOnlyCommonDisjointBatchesOfTheSameExecutionAndShard() {
    BatchCheckpoints checkpoints = new BatchCheckpoints(1 << 20, Ticker.systemTicker());
    HashCode execution = HashCode.fromInt(1);
    checkpoints.addCheckpoint(execution, createCheckpoint(2, Set.of(1, 2)));
    checkpoints.addCheckpoint(execution, createCheckpoint(1, Set.of(0, 1)));
    checkpoints.addCheckpoint(execution, createCheckpoint(3, Set.of(3, 9)));
    checkpoints.addCheckpoint(execution, createCheckpoint(4, Set.of(4)));
    checkpoints.addCheckpoint(execution, createCheckpoint(5, Set.of(2, 4)));
    checkpoints.addCheckpoint(HashCode.fromInt(2), createCheckpoint(6, Set.of(3)));

    List<List<Long>> idsByPeer =
        List.of(List.of(1L, 2L, 3L, 4L, 5L, 6L), List.of(6L, 5L, 3L, 2L, 1L));
    assertThat(
            BatchCheckpoints.selectCheckpoints(
                checkpoints.listCheckpoints(execution), idsByPeer, Set.of(0, 1, 2, 3, 4)))
        .extracting(Checkpoint::id)
        .containsExactly(1L, 5L);
  }

  private static Checkpoint createCheckpoint(long id, Set<Integer> chunkIndexes) {
    return new Checkpoint(id, chunkIndexes, new BatchResult(new long[1], 0, List.of()));
  }
}
