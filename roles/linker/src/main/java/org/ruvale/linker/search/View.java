package org.ruvale.linker.search;

import java.util.BitSet;
import org.jspecify.annotations.Nullable;
import org.ruvale.linkage.ComponentLinker;
import org.ruvale.linkage.LinkageModel;
import org.ruvale.wire.LinkerPosition;
import org.ruvale.wire.LinkerView;

/**
 * The live records at one position, the changes since the previous clusters, and the model. The
 * match graph is not stored: it is a function of a view and the shards. Thread-safe.
 */
public final class View {
  private final LinkerPosition position;
  private final int serialCount;
  private final int firstNewSerial;
  private final BitSet earlierRemovals;
  private final BitSet removals;
  private final ComponentLinker componentLinker;
  private final SplitBlockCache splitBlocks;
  private final Object key = new Object();
  private boolean hasSuccessor;

  /** Creates a view; {@code base} is the view that the message names, if it names one. */
  public View(LinkerView message, @Nullable View base) {
    position = message.getPosition();
    serialCount = position.getSerialCount();
    firstNewSerial = message.getFirstNewSerial();
    earlierRemovals = readEarlierRemovals(message, base == null ? new BitSet() : base.removals);
    removals = (BitSet) earlierRemovals.clone();
    message.getNewRemovalsList().forEach(removals::set);
    componentLinker = new ComponentLinker(LinkageModel.fromBytes(message.getModel().toByteArray()));
    splitBlocks = base == null ? new SplitBlockCache() : base.transferSplitBlocks();
  }

  private static BitSet readEarlierRemovals(LinkerView message, BitSet baseRemovals) {
    if (message.getEarlierRemovals().isEmpty()) {
      return baseRemovals;
    }
    int offset = message.getEarlierRemovalsOffset();
    byte[] bytes = new byte[offset + message.getEarlierRemovals().size()];
    message.getEarlierRemovals().copyTo(bytes, offset);
    BitSet serials = BitSet.valueOf(bytes);
    serials.or(baseRemovals);
    return serials;
  }

  /** A second successor can have other mixes than the first, so it starts with an empty cache. */
  private synchronized SplitBlockCache transferSplitBlocks() {
    SplitBlockCache cache = hasSuccessor ? new SplitBlockCache() : splitBlocks;
    hasSuccessor = true;
    return cache;
  }

  /** Returns an object that identifies this view without keeping it in memory. */
  public Object getKey() {
    return key;
  }

  public LinkerPosition getPosition() {
    return position;
  }

  ComponentLinker getComponentLinker() {
    return componentLinker;
  }

  SplitBlockCache getSplitBlocks() {
    return splitBlocks;
  }

  public boolean isRemoved(int serial) {
    return removals.get(serial);
  }

  boolean isLive(int serial) {
    return serial < serialCount && !removals.get(serial);
  }

  boolean isNew(int serial) {
    return serial >= firstNewSerial;
  }

  /** Returns whether a record was live when the previous clusters were computed. */
  boolean wasLive(int serial) {
    return !isNew(serial) && !earlierRemovals.get(serial);
  }
}
