package org.ruvale.mpc.sum;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.ruvale.mpc.party.Party;
import org.ruvale.mpc.party.Peer;
import org.ruvale.mpc.sum.ProductSums.Pair;

/**
 * Multiplies columns of additive shares modulo 2^64 lane by lane, in one round (Beaver, CRYPTO
 * 1991). The dealer's shares are zeros, before and after.
 *
 * <p>The two holders open {@code e = x - r} to each other, where each has one term of r in common
 * with the dealer. With {@code f = y - s}, a product is {@code ef + es + fr + rs}, and the dealer
 * shares rs between them.
 */
record RingProducts(Party party, int dealer, int laneCount) {
  /** What the three parties together send for one lane. */
  private static final long BITS_PER_FACTOR = 2L * Long.SIZE;

  private static final long BITS_PER_PRODUCT = Long.SIZE;

  /** A holder's term of r, and e; or at the dealer, r and nothing. */
  private record Factor(long[] mask, long[] opened) {}

  /** Returns the bits that the three parties together send for one lane. */
  static long countSentBits(List<Pair> pairs) {
    return BITS_PER_FACTOR * listFactorIndexes(pairs).size() + BITS_PER_PRODUCT * pairs.size();
  }

  /** Returns the product of each of {@code pairs} of {@code columns}. */
  List<long[]> multiplyColumns(List<long[]> columns, List<Pair> pairs) {
    Map<Integer, Factor> factors = new TreeMap<>();
    listFactorIndexes(pairs).forEach(index -> factors.put(index, maskColumn(columns.get(index))));
    if (party.getIndex() != dealer) {
      party.flush();
      factors.values().forEach(this::openFactor);
    }
    List<long[]> products = new ArrayList<>();
    for (Pair pair : pairs) {
      Factor left = requireNonNull(factors.get(pair.left()));
      Factor right = requireNonNull(factors.get(pair.right()));
      products.add(
          party.getIndex() == dealer ? dealProduct(left, right) : takeProduct(left, right));
    }
    party.flush();
    return products;
  }

  private static List<Integer> listFactorIndexes(List<Pair> pairs) {
    return pairs.stream().flatMap(x -> Stream.of(x.left(), x.right())).distinct().sorted().toList();
  }

  private Factor maskColumn(long[] column) {
    if (party.getIndex() == dealer) {
      long[] mask = drawWords(Peer.NEXT);
      SortedSums.addMultiple(mask, drawWords(Peer.PREVIOUS), 1);
      return new Factor(mask, new long[0]);
    }
    Factor factor = new Factor(drawWords(getOtherHolder().getOpposite()), column.clone());
    SortedSums.addMultiple(factor.opened(), factor.mask(), -1);
    party.send(getOtherHolder(), factor.opened(), laneCount);
    return factor;
  }

  private void openFactor(Factor factor) {
    SortedSums.addMultiple(factor.opened(), receiveWords(getOtherHolder()), 1);
  }

  private long[] dealProduct(Factor left, Factor right) {
    long[] words = drawWords(Peer.PREVIOUS);
    for (int lane = 0; lane < laneCount; lane++) {
      words[lane] = left.mask()[lane] * right.mask()[lane] - words[lane];
    }
    party.send(Peer.NEXT, words, laneCount);
    return new long[laneCount];
  }

  private long[] takeProduct(Factor left, Factor right) {
    boolean isNext = getOtherHolder() == Peer.NEXT;
    long[] product = isNext ? receiveWords(Peer.PREVIOUS) : drawWords(Peer.NEXT);
    long publicTermMask = isNext ? -1 : 0;
    for (int lane = 0; lane < laneCount; lane++) {
      long opened = right.opened()[lane];
      product[lane] +=
          left.opened()[lane] * (right.mask()[lane] + (opened & publicTermMask))
              + opened * left.mask()[lane];
    }
    return product;
  }

  private Peer getOtherHolder() {
    return party.getIndex() == Peer.NEXT.getIndex(dealer) ? Peer.NEXT : Peer.PREVIOUS;
  }

  private long[] drawWords(Peer peer) {
    long[] words = new long[laneCount];
    party.getPrg(peer).fill(words, 0, laneCount);
    return words;
  }

  private long[] receiveWords(Peer peer) {
    long[] words = new long[laneCount];
    party.receive(peer, words, laneCount);
    return words;
  }
}
