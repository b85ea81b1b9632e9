package org.ruvale.mpc.compact;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.ruvale.mpc.circuit.PlaneKernels;
import org.ruvale.mpc.circuit.PlanePool;
import org.ruvale.mpc.party.CorruptShareException;
import org.ruvale.mpc.party.Party;
import org.ruvale.mpc.party.Peer;
import org.ruvale.mpc.party.Prg;
import org.ruvale.mpc.party.Syndrome;

/**
 * Permutes columns of up to 64 rows twice, for a {@link ShuffleCompaction}. From shares A and B,
 * the first party sends {@code p(A + m)} to the last one, and the middle party sends {@code q(p(B +
 * m)) + n} to the first one. The last party applies q, and adds n.
 *
 * <p>Each matrix is compared with its predicted digest after its last use. A permutation changes
 * the digest, so it must keep the sum of the values, and its holders compare their copies.
 */
final class ColumnShuffle {
  /** The permutation and the masks that this party has in common with a peer. */
  private record Shuffle(int[] order, Prg masks) {}

  /** A matrix in value form, and the digest that it has without a fault. */
  record Values(LaneMatrix matrix, long digest) {
    long computeError() {
      return matrix.computeDigest() ^ digest;
    }
  }

  private final Party party;
  private final ShuffleRole role;
  private final int wordCount;
  private final PlanePool pool;
  private final Map<Peer, Shuffle> shuffles = new EnumMap<>(Peer.class);

  /** What this party applies: value i of the result is value {@code order[i]} of the source. */
  private final int[] order;

  private final int orderHash;

  /** Draws the permutations, and adds their comparison to the party's syndrome. */
  ColumnShuffle(Party party, ShuffleRole role, int wordCount, PlanePool pool) {
    this.party = party;
    this.role = role;
    this.wordCount = wordCount;
    this.pool = pool;
    for (Peer peer : Peer.values()) {
      if (role == ShuffleRole.MIDDLE || peer != role.getOtherOpener(party)) {
        Prg prg = party.getPrg(peer).fork();
        shuffles.put(peer, new Shuffle(prg.drawPermutation(Long.SIZE * wordCount), prg));
      }
    }
    order = computeOrder();
    orderHash = Arrays.hashCode(computeOrder());
    shuffles.forEach(
        (peer, x) -> party.getSyndrome().addCommonDigest(peer, Arrays.hashCode(x.order())));
  }

  private int[] computeOrder() {
    return role == ShuffleRole.MIDDLE
        ? selectIndexes(
            getShuffle(party.getReshareTarget()).order(),
            getShuffle(party.getReshareSource()).order())
        : getShuffle(role.getOtherOpener(party).getOpposite()).order();
  }

  /** Returns zero unless the permutation has changed since it was drawn. */
  long computeOrderError() {
    return Arrays.hashCode(order) ^ orderHash;
  }

  /** At the last party, returns the received values that end up at {@code lanes}. */
  int[] findSourceLanes(int[] lanes) {
    return selectIndexes(order, lanes);
  }

  /**
   * At the first and the middle party, sends the permuted rows and then the digest of that message.
   * Returns the digest of the masked rows before the permutation.
   */
  long sendColumn(List<BitRow> rows, Syndrome syndrome) {
    LaneMatrix source = LaneMatrix.allocate(pool, wordCount);
    for (int row = 0; row < rows.size(); row++) {
      rows.get(row).readWords(source.words(), row * wordCount, wordCount);
    }
    int length = rows.size() * wordCount;
    Peer otherSender =
        role == ShuffleRole.FIRST ? party.getReshareSource() : party.getReshareTarget();
    getShuffle(otherSender).masks().maskWords(source.words(), length);
    source.clearRows(rows.size());
    source.transpose();

    long sum = source.sumValues();
    LaneMatrix message = permuteValues(source);
    long[] digest = {message.computeDigest()};
    syndrome.addLocalError(message.sumValues() ^ sum);
    long sourceDigest = source.computeDigest();
    pool.release(source.words());

    convertMessage(message, rows.size());
    if (role == ShuffleRole.MIDDLE) {
      Values masks = drawMasks(party.getReshareSource(), rows.size(), syndrome);
      PlaneKernels.addRun(message.words(), 0, masks.matrix().words(), 0, length);
      digest[0] ^= masks.digest();
      pool.release(masks.matrix().words());
    }
    party.send(party.getReshareTarget(), message.words(), length);
    party.send(party.getReshareTarget(), digest, 1);
    pool.release(message.words());
    return sourceDigest;
  }

  /** At the first and the last party, receives what {@link #sendColumn} has sent. */
  Values receiveColumn(int rowCount) {
    LaneMatrix matrix = LaneMatrix.allocate(pool, wordCount);
    long[] digest = new long[1];
    party.receive(party.getReshareSource(), matrix.words(), rowCount * wordCount);
    party.receive(party.getReshareSource(), digest, 1);
    matrix.clearRows(rowCount);
    convertMessage(matrix, rowCount);
    return new Values(matrix, digest[0]);
  }

  /** At the last party, returns the masks of the middle party's next message. */
  Values drawLastMasks(int rowCount, Syndrome syndrome) {
    Values masks = drawMasks(party.getReshareTarget(), rowCount, syndrome);
    convertMessage(masks.matrix(), rowCount);
    return masks;
  }

  /**
   * Returns row 0 of {@code values}, which is about to be opened, after the last party's
   * permutation if {@code needsPermutation}.
   *
   * @throws CorruptShareException if a check has failed
   */
  long[] readMarks(Values values, boolean needsPermutation) {
    LaneMatrix source = values.matrix();
    long sum = source.sumValues();
    LaneMatrix matrix = needsPermutation ? permuteValues(source) : source;
    long[] marks = matrix.readFirstRow();
    if (!Arrays.equals(marks, matrix.readFirstRow())
        || ((matrix.sumValues() ^ sum) | values.computeError() | computeOrderError()) != 0) {
      throw new CorruptShareException("a share of the shuffled marks has changed");
    }
    if (needsPermutation) {
      pool.release(matrix.words());
    }
    return marks;
  }

  private Values drawMasks(Peer peer, int rowCount, Syndrome syndrome) {
    LaneMatrix matrix = LaneMatrix.allocate(pool, wordCount);
    getShuffle(peer).masks().fill(matrix.words(), 0, rowCount * wordCount);
    matrix.clearRows(rowCount);
    var masks = new Values(matrix, matrix.computeDigest());
    syndrome.addCommonDigest(peer, masks.digest());
    return masks;
  }

  private LaneMatrix permuteValues(LaneMatrix source) {
    LaneMatrix target = LaneMatrix.allocate(pool, wordCount);
    LaneMatrix.gatherValues(source.words(), order, target.words());
    return target;
  }

  /** A full column travels in value form. A narrower one travels in row form, without its zeros. */
  private static void convertMessage(LaneMatrix matrix, int rowCount) {
    if (rowCount < Long.SIZE) {
      matrix.transpose();
    }
  }

  private Shuffle getShuffle(Peer peer) {
    return requireNonNull(shuffles.get(peer));
  }

  private static int[] selectIndexes(int[] source, int[] indexes) {
    int[] selected = new int[indexes.length];
    for (int index = 0; index < indexes.length; index++) {
      selected[index] = source[indexes[index]];
    }
    return selected;
  }
}
