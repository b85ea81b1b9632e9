package org.ruvale.sharing;

import org.ruvale.wire.StandbyChunk;

/** Which operator holds which of the three XOR shares of a chunk of standby shares. */
public final class StandbyChunks {
  public static final int SHARE_COUNT = 3;

  private StandbyChunks() {}

  /** Operator i holds shares i and i - 1, and must never receive share i + 1. */
  public static boolean holdsShare(int operatorIndex, int shareIndex) {
    return shareIndex == operatorIndex || (shareIndex + 1) % SHARE_COUNT == operatorIndex;
  }

  /** Returns {@code chunk} without the share that the operator must not receive. */
  public static StandbyChunk selectShares(StandbyChunk chunk, int operatorIndex) {
    return chunk.toBuilder()
        .clearShares()
        .addAllShares(
            chunk.getSharesList().stream()
                .filter(share -> holdsShare(operatorIndex, share.getShareIndex()))
                .toList())
        .build();
  }

  public static int getPlaneBytes(int rowCount) {
    return ColumnSharing.getWordCount(rowCount) * Long.BYTES;
  }
}
