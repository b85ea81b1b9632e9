package org.ruvale.mpc.compact;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.ruvale.mpc.circuit.PlanePool;
import org.ruvale.mpc.noise.Padding;
import org.ruvale.mpc.party.Party;
import org.ruvale.mpc.party.RowDigests;
import org.ruvale.mpc.party.SharedPlane;

/**
 * The input of a {@link ShuffleCompaction}, as 2-of-2 shares of the first and the middle party.
 * Replicated shares contain those. For additive shares, the last party sends its own to the middle
 * one. Row 0 marks the members and the dummies, and the table's rows follow it.
 */
final class ShuffleSource {
  private final Party party;
  private final ShuffleRole role;
  private final SharedTable table;
  private final Padding padding;

  /** XOR shares of each row's digest. They come from no array that is read again unchecked. */
  private final long[] rowDigests;

  /** Digests the table, and sends the last party's additive share. That changes the table. */
  ShuffleSource(Party party, ShuffleRole role, SharedTable table, Padding padding) {
    this.party = party;
    this.role = role;
    this.table = table;
    this.padding = padding;
    rowDigests = digestRows();
    if (table instanceof AdditiveTable additive && role != ShuffleRole.MIDDLE) {
      sendThirdShare(additive);
    }
  }

  int countWords() {
    return table.wordCount() + padding.countDummyWords();
  }

  /** Returns this party's share of the digest of the matrix that starts at {@code firstRow}. */
  long digestColumn(int firstRow) {
    return LaneMatrix.combineDigests(rowDigests, firstRow);
  }

  /** Returns this party's share. The last party's rows have no meaning. */
  List<BitRow> receiveRows() {
    List<Integer> rowCounts = table.listRowCounts();
    List<BitRow> rows = new ArrayList<>();
    for (int index = 0; index < rowCounts.size(); index++) {
      switch (table) {
        case PlaneTable replicated -> {
          SharedPlane plane =
              index == 0 ? replicated.members() : replicated.fields().get(index - 1).plane();
          rows.addAll(listRows(plane, rowCounts.get(index), table.wordCount()));
        }
        case AdditiveTable additive -> {
          long[] plane = additive.planes().get(index);
          if (role == ShuffleRole.MIDDLE) {
            party.receiveAndAdd(party.getReshareSource(), plane, additive.countPlaneWords(index));
          }
          rows.addAll(BitRow.listRows(plane, null, rowCounts.get(index), table.wordCount()));
        }
      }
    }
    long[] marks = new long[countWords()];
    rows.getFirst().readWords(marks, 0, table.wordCount());
    listRows(padding.createDummyBits(), 1, padding.countDummyWords())
        .getFirst()
        .readWords(marks, table.wordCount(), padding.countDummyWords());
    rows.addFirst(new BitRow(marks, null, 0, marks.length));
    return rows;
  }

  void releasePlanes(PlanePool pool) {
    if (table instanceof AdditiveTable additive) {
      additive.planes().forEach(pool::release);
    }
  }

  /** The last and the first party add the same mask, which the middle party lacks. */
  private void sendThirdShare(AdditiveTable additive) {
    for (int index = 0; index < additive.planes().size(); index++) {
      long[] plane = additive.planes().get(index);
      party.getPrg(role.getOtherOpener(party)).maskWords(plane, additive.countPlaneWords(index));
      if (role == ShuffleRole.LAST) {
        party.send(party.getReshareTarget(), plane, additive.countPlaneWords(index));
      }
    }
  }

  /** The first party's two shares and the one that it lacks are a 2-of-2 sharing. */
  private List<BitRow> listRows(SharedPlane plane, int rowCount, int wordCount) {
    long[] addend =
        role == ShuffleRole.FIRST ? plane.getCommonShare(party.getReshareTarget()) : null;
    return BitRow.listRows(
        plane.getCommonShare(party.getReshareSource()), addend, rowCount, wordCount);
  }

  private long[] digestRows() {
    long[] digests =
        switch (table) {
          case AdditiveTable additive -> additive.digestAndCheckRows(party.getSyndrome());
          case PlaneTable replicated ->
              LongStream.concat(
                      Arrays.stream(digestUnreadCopies(replicated.members(), 1, table.wordCount())),
                      replicated.fields().stream()
                          .map(x -> digestUnreadCopies(x.plane(), x.rowCount(), table.wordCount()))
                          .flatMapToLong(Arrays::stream))
                  .toArray();
        };
    int dummyWordCount = padding.countDummyWords();
    long[] padded = new long[1 + digests.length];
    Arrays.setAll(padded, row -> Long.rotateLeft(digests[Math.max(0, row - 1)], dummyWordCount));
    padded[0] ^= digestUnreadCopies(padding.createDummyBits(), 1, dummyWordCount)[0];
    return padded;
  }

  /** Each share has one copy that {@link #listRows} reads; this digests the other one. */
  private long[] digestUnreadCopies(SharedPlane plane, int rowCount, int wordCount) {
    long[] digests = new long[rowCount];
    for (int row = 0; row < rowCount && role != ShuffleRole.FIRST; row++) {
      digests[row] =
          RowDigests.digestRow(
              plane.getCommonShare(party.getReshareTarget()), row * wordCount, wordCount);
      if (role == ShuffleRole.LAST) {
        digests[row] ^=
            RowDigests.digestRow(
                plane.getCommonShare(party.getReshareSource()), row * wordCount, wordCount);
      }
    }
    return digests;
  }
}
