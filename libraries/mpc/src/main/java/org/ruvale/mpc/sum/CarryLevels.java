package org.ruvale.mpc.sum;

import static org.ruvale.mpc.sum.CarryKernels.CHAIN_COUNT;
import static org.ruvale.mpc.sum.CarryKernels.STEP_WORDS;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.ruvale.mpc.circuit.PlanePool;
import org.ruvale.mpc.party.Party;
import org.ruvale.mpc.party.Peer;
import org.ruvale.mpc.party.SharedPlane;

/**
 * The state of {@link ParityCounter} for one set: the bits of weight 2^level that are still to be
 * added, and the remainders of lower levels.
 *
 * <p>A level's bits have one row for each member of at most 2^level planes. They are cut into tiles
 * of a few words of every row. A tile is received, extended to more members, added and sent while
 * it is in the CPU cache, and only its own share is stored between two rounds.
 */
final class CarryLevels {
  /** {@code width} words for each member of the set, whose bits have weight 2^level. */
  record Remainder(int level, int width, SharedPlane words) {}

  /** Carries that have been sent, with {@code width} words a row. */
  private record SentTile(int width, long[] share) {}

  private static final int MIN_WORDS_FOR_CHAINS = 2 * STEP_WORDS;
  private static final int TILE_WORDS = 4 * 1024;

  private final ParitySet set;
  private final List<SharedPlane> planes;
  private final int firstWord;
  private final boolean foldsBits;
  private final Party party;
  private final PlanePool pool;

  /** The width of every tile but the last of a level, which takes the rest. */
  private final int tileWidth;

  private final List<Remainder> remainders = new ArrayList<>();
  private final SharedPlane tail = SharedPlane.allocate(MIN_WORDS_FOR_CHAINS);
  private List<SentTile> sentTiles = List.of();
  private int wordCount;
  private int level;

  /** Takes up to {@code wordCount} words of each of the set's planes, from {@code firstWord} on. */
  CarryLevels(
      ParityCounter counter,
      ParityCounter.Input input,
      int firstWord,
      int wordCount,
      boolean foldsBits) {
    this.set = input.set();
    this.planes = input.planes();
    this.firstWord = firstWord;
    this.foldsBits = foldsBits;
    this.party = counter.party();
    this.pool = counter.pool();
    this.tileWidth = Math.max(1, TILE_WORDS / set.getSize() / STEP_WORDS) * STEP_WORDS;
    this.wordCount = Math.clamp(input.wordCount() - firstWord, 0, wordCount);
  }

  /** Returns the length of the next level's rows. */
  static int countCarryWords(int wordCount, boolean foldsBits) {
    return (wordCount + countChains(wordCount)) / 2 + (foldsBits ? 1 : 0);
  }

  /** Returns the degree of a level's bits as polynomials in a member's mask. */
  static int getDegree(int level) {
    return 1 << Math.min(level, 5);
  }

  /** Adds this level's bits and sends the carries. Each two tiles give one of the next level. */
  void addLevel() {
    if (wordCount == 0) {
      return;
    }
    int rowCount = set.countMembers(getDegree(level + 1));
    int tileCount = countTiles();
    int carryTileCount = Math.max(1, tileCount / 2);
    int carryWordCount = countCarryWords(wordCount, foldsBits);
    long[] sums = pool.allocate(rowCount * STEP_WORDS);
    Arrays.fill(sums, 0, rowCount * STEP_WORDS, 0);
    List<SentTile> carryTiles = new ArrayList<>();
    for (int index = 0; index < carryTileCount; index++) {
      boolean isLast = index == carryTileCount - 1;
      int width = isLast ? carryWordCount - index * tileWidth : tileWidth;
      SentTile carries = new SentTile(width, pool.allocate(rowCount * width));
      for (int tile = 2 * index; tile < (isLast ? tileCount : 2 * index + 2); tile++) {
        addTile(tile, sums, carries, (tile - 2 * index) * tileWidth / 2);
      }
      party.sendRerandomized(carries.share(), carries.share(), rowCount * width);
      carryTiles.add(carries);
    }
    pool.release(sums);
    sentTiles = carryTiles;
    wordCount = carryWordCount;
    level++;
  }

  /** Returns all remainders, the current level's words too. This object is unusable afterwards. */
  List<Remainder> takeRemainders() {
    for (int tile = 0; wordCount > 0 && tile < countTiles(); tile++) {
      SharedPlane words = SharedPlane.allocate(set.getSize() * getWidth(tile));
      loadTile(tile, words);
      addRemainder(getWidth(tile), words);
    }
    return remainders;
  }

  /** Writes the carries of a tile from word {@code to} of each row of {@code carries}. */
  private void addTile(int tile, long[] sums, SentTile carries, int to) {
    int rowCount = set.countMembers(getDegree(level + 1));
    int width = getWidth(tile);
    int chainedWidth = countChains(wordCount) == 0 ? 0 : width / STEP_WORDS * STEP_WORDS;
    SharedPlane words = pool.allocatePlane(rowCount * width);
    loadTile(tile, words);
    extendRows(words, width, getDegree(level + 1));
    for (int row = 0; row < rowCount; row++) {
      CarryKernels.addWords(
          words,
          row * width,
          chainedWidth,
          sums,
          row * STEP_WORDS,
          carries.share(),
          row * carries.width() + to);
    }
    if (tile == countTiles() - 1) {
      addTails(words, width, chainedWidth, sums, carries, to + chainedWidth / 2);
    }
    pool.release(words);
  }

  /** Adds each row's chains and its last words into one word, which is the level's remainder. */
  private void addTails(
      SharedPlane words, int width, int chainedWidth, long[] sums, SentTile carries, int to) {
    int chainCount = countChains(wordCount);
    SharedPlane remainder = SharedPlane.allocate(set.getSize());
    for (int row = 0, rowCount = set.countMembers(getDegree(level + 1)); row < rowCount; row++) {
      System.arraycopy(sums, row * STEP_WORDS, tail.own(), 0, chainCount);
      System.arraycopy(sums, row * STEP_WORDS + CHAIN_COUNT, tail.previous(), 0, chainCount);
      words.copyTo(row * width + chainedWidth, tail, chainCount, width - chainedWidth);
      int tailLength = chainCount + width - chainedWidth;
      CarryKernels.foldWords(tail, tailLength, carries.share(), row * carries.width() + to);
      remainder.own()[row] = tail.own()[0];
      remainder.previous()[row] = tail.previous()[0];
      if (foldsBits) {
        carries.share()[(row + 1) * carries.width() - 1] =
            CarryKernels.foldBits(tail.own()[0], tail.previous()[0]);
      }
    }
    addRemainder(1, remainder);
  }

  /** Fills the first rows of {@code words}. A level's tiles must be loaded once, in order. */
  private void loadTile(int tile, SharedPlane words) {
    int width = getWidth(tile);
    if (level == 0) {
      for (int plane = 0; plane < planes.size(); plane++) {
        planes.get(plane).copyTo(firstWord + tile * tileWidth, words, plane * width, width);
      }
    } else {
      int length = set.countMembers(getDegree(level)) * width;
      Peer target = party.getReshareTarget();
      System.arraycopy(sentTiles.get(tile).share(), 0, words.getCommonShare(target), 0, length);
      pool.release(sentTiles.get(tile).share());
      party.receiveRerandomized(words.getCommonShare(target.getOpposite()), length);
    }
  }

  private void addRemainder(int width, SharedPlane words) {
    extendRows(words, width, Integer.SIZE);
    remainders.add(new Remainder(level, width, words));
  }

  private void extendRows(SharedPlane words, int width, int newDegree) {
    int[] extension = set.getExtension(getDegree(level), newDegree);
    CarryKernels.extendRows(words.own(), width, extension);
    CarryKernels.extendRows(words.previous(), width, extension);
  }

  private int countTiles() {
    return level == 0 ? Math.max(1, wordCount / tileWidth) : sentTiles.size();
  }

  private int getWidth(int tile) {
    return tile == countTiles() - 1 ? wordCount - tile * tileWidth : tileWidth;
  }

  /** A level of two or more tiles always has chains. */
  private static int countChains(int wordCount) {
    return wordCount < MIN_WORDS_FOR_CHAINS ? 0 : CHAIN_COUNT;
  }
}
