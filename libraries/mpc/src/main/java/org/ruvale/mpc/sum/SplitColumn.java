package org.ruvale.mpc.sum;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.ruvale.mpc.circuit.Bit;
import org.ruvale.mpc.circuit.BitVector;
import org.ruvale.mpc.circuit.Execution;
import org.ruvale.mpc.circuit.PlanePool;
import org.ruvale.mpc.circuit.SharedCircuit;
import org.ruvale.mpc.party.Party;
import org.ruvale.mpc.party.Peer;
import org.ruvale.mpc.party.SharedPlane;

/**
 * A column in the form that {@link ProductSumProtocol} converts: {@code m - r + 2^lowWidth * high},
 * where only the bit {@code high} is shared, since each shared bit costs a ring element.
 *
 * <p>A column of several bits is added to a random r that the combiner does not know. The low bits
 * m of the sum are opened to the combiner, and the carry is {@code high}. A column of one bit has
 * {@code lowWidth} 0.
 *
 * @param lowPlanes m at the combiner, r at the helper, and none at the dealer
 * @param highPlane of {@code high = a XOR c}, a at the dealer and c at the others
 */
record SplitColumn(List<long[]> lowPlanes, long[] highPlane) {
  /** By party, then by width. */
  private static final List<List<SharedCircuit>> ADDERS =
      IntStream.range(0, Party.COUNT)
          .mapToObj(party ->
              IntStream.rangeClosed(0, ProductSums.MAX_COLUMN_WIDTH)
                  .mapToObj(width -> compileAdder(party, width))
                  .toList())
          .toList();

  static int getLowWidth(int columnWidth) {
    return columnWidth > 1 ? columnWidth : 0;
  }

  void release(PlanePool pool) {
    lowPlanes.forEach(pool::release);
    pool.release(highPlane);
  }

  /** Splits the columns in shared rounds, into arrays from {@code pool}. */
  static List<SplitColumn> splitAll(
      Party party, int dealer, List<List<SharedPlane>> columns, int wordCount, PlanePool pool) {
    Splitter splitter = new Splitter(party, dealer, wordCount, pool);
    List<List<SharedPlane>> masks = new ArrayList<>();
    List<Execution> additions = new ArrayList<>();
    for (List<SharedPlane> column : columns) {
      int lowWidth = getLowWidth(column.size());
      masks.add(IntStream.range(0, lowWidth).mapToObj(_ -> splitter.drawMask()).toList());
      List<SharedPlane> inputs = new ArrayList<>(column.subList(0, lowWidth));
      inputs.addAll(masks.getLast());
      additions.add(
          ADDERS.get(party.getIndex()).get(lowWidth).prepareExecution(inputs, wordCount, pool));
    }
    Execution.runAll(party, additions);
    List<SplitColumn> results = new ArrayList<>();
    for (int index = 0; index < columns.size(); index++) {
      List<SharedPlane> mask = masks.get(index);
      List<SharedPlane> sum = additions.get(index).viewOutputs();
      List<long[]> low = new ArrayList<>();
      for (int bit = 0; bit < mask.size(); bit++) {
        splitter.openLowPlane(sum.get(bit), mask.get(bit), low);
      }
      SharedPlane high = (mask.isEmpty() ? columns.get(index) : sum).getLast();
      results.add(new SplitColumn(low, splitter.extractKnownBits(high)));
      additions.get(index).releaseOutputs();
      mask.forEach(pool::release);
    }
    party.flush();
    return results;
  }

  private record Splitter(Party party, int dealer, int wordCount, PlanePool pool) {
    boolean isDealer() {
      return party.getIndex() == dealer;
    }

    boolean isCombiner() {
      return party.getIndex() == Peer.NEXT.getIndex(dealer);
    }

    /** The share that the dealer and the helper hold is random, and the other two are zero. */
    SharedPlane drawMask() {
      SharedPlane mask = pool.allocatePlane(wordCount);
      mask.clear(0, wordCount);
      if (!isCombiner()) {
        Peer peer = isDealer() ? Peer.PREVIOUS : Peer.NEXT;
        party.getPrg(peer).fill(mask.getCommonShare(peer), 0, wordCount);
      }
      return mask;
    }

    void openLowPlane(SharedPlane sum, SharedPlane mask, List<long[]> lowPlanes) {
      if (isDealer()) {
        long[] dealerBits = extractKnownBits(sum);
        party.send(Peer.NEXT, dealerBits, wordCount);
        pool.release(dealerBits);
      } else if (isCombiner()) {
        long[] opened = pool.allocate(wordCount);
        party.receive(Peer.PREVIOUS, opened, wordCount);
        for (int word = 0; word < wordCount; word++) {
          opened[word] ^= sum.own()[word];
        }
        lowPlanes.add(opened);
      } else {
        long[] maskBits = pool.allocate(wordCount);
        System.arraycopy(mask.own(), 0, maskBits, 0, wordCount);
        lowPlanes.add(maskBits);
      }
    }

    long[] extractKnownBits(SharedPlane plane) {
      long ownMask = isDealer() || isCombiner() ? -1 : 0;
      long previousMask = isCombiner() ? 0 : -1;
      long[] own = plane.own();
      long[] previous = plane.previous();
      long[] bits = pool.allocate(wordCount);
      for (int word = 0; word < wordCount; word++) {
        bits[word] = (own[word] & ownMask) ^ (previous[word] & previousMask);
      }
      return bits;
    }
  }

  private static SharedCircuit compileAdder(int partyIndex, int width) {
    BitVector inputs = BitVector.input(2 * width);
    List<Bit> sum = inputs.resize(width).add(inputs.shiftRight(width), width + 1).bits();
    return new SharedCircuit(partyIndex, inputs.bits(), width == 0 ? List.of() : sum);
  }
}
