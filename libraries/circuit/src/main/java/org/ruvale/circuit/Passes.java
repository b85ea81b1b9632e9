package org.ruvale.circuit;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.ruvale.mpc.circuit.LanePacking;

/** Cuts chunks into passes whose intermediate planes have about the most words allowed. */
final class Passes {
  private static final long ALL_LANES = -1;

  /**
   * The words from {@code from} to {@code to} of the chunk at {@code chunkIndex}.
   *
   * @param lanes the piece's part of its only word, or all lanes
   */
  record Piece(int chunkIndex, int from, int to, long lanes) {
    Chunk sliceChunk(List<Chunk> chunks) {
      Chunk chunk = chunks.get(chunkIndex);
      Chunk words = to - from == chunk.wordCount() ? chunk : chunk.sliceWords(from, to);
      return lanes == ALL_LANES ? words : words.keepLanes(lanes);
    }
  }

  private final long maxWords;
  private final List<List<Piece>> passes = new ArrayList<>();
  private long passWords;
  private int chunkIndex;

  Passes(long maxWords) {
    this.maxWords = maxWords;
  }

  /**
   * Appends the next chunk's pieces.
   *
   * @param recordBits the memory for each used lane
   * @param tallyBits the memory for each lane, used or not, after that of the records is free
   * @param dividesWords whether the persons of a word that exceeds a pass may be in several pieces
   */
  void addChunk(Chunk chunk, long recordBits, long tallyBits, boolean dividesWords) {
    long[] usedLanes = chunk.usedLanes();
    long pieceCount = Math.ceilDiv(estimateWords(usedLanes, recordBits, tallyBits), maxWords);
    int step = (int) Math.ceilDiv(chunk.wordCount(), Math.max(1, pieceCount));
    for (int from = 0; from < chunk.wordCount(); from += step) {
      int to = Math.min(from + step, chunk.wordCount());
      long words = estimateWords(Arrays.copyOfRange(usedLanes, from, to), recordBits, tallyBits);
      if (dividesWords && recordBits > maxWords && words > maxWords) {
        for (int word = from; word < to; word++) {
          divideWord(word, usedLanes[word], recordBits, tallyBits);
        }
      } else {
        addPiece(new Piece(chunkIndex, from, to, ALL_LANES), words);
      }
    }
    chunkIndex++;
  }

  List<List<Piece>> listPasses() {
    return passes;
  }

  private void divideWord(int word, long usedLanes, long recordBits, long tallyBits) {
    int laneCount =
        Math.clamp(maxWords * Long.SIZE / recordBits, 1, LanePacking.MAX_PACKED_LANE_COUNT);
    for (long remaining = usedLanes, lanes; remaining != 0; remaining ^= lanes) {
      lanes = Long.expand((1L << laneCount) - 1, remaining);
      addPiece(
          new Piece(chunkIndex, word, word + 1, lanes),
          estimateWords(new long[] {lanes}, recordBits, tallyBits));
    }
  }

  private void addPiece(Piece piece, long words) {
    if (passes.isEmpty() || passWords + words > maxWords) {
      passes.add(new ArrayList<>());
      passWords = 0;
    }
    passes.getLast().add(piece);
    passWords += words;
  }

  private static long estimateWords(long[] usedLanes, long recordBits, long tallyBits) {
    return Math.max(
        LanePacking.keepLanes(usedLanes).countWords(recordBits), tallyBits * usedLanes.length);
  }
}
