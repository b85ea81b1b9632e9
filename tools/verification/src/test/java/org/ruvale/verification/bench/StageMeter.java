package org.ruvale.verification.bench;

import com.google.common.collect.ImmutableList;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.function.Supplier;
import org.ruvale.mpc.party.InMemoryNetwork;
import org.ruvale.mpc.party.Link;
import org.ruvale.mpc.party.Peer;

/** One party's link. It attributes bytes and rounds to stages by the call stack of each message. */
final class StageMeter implements Link {
  /** A message belongs to the first stage that has a marker in the name of a stack frame. */
  enum Stage {
    /** The comma excludes {@code verifyWhile}, which flushes the messages of another stage. */
    CHECK("Party.verify,"),
    PADDING("samplePaddings"),
    SELECT("selectPersons"),
    OPEN("openCapacities"),
    PASSES("FirstMemberCompaction."),
    SHUFFLE("ShuffleCompaction.", "AdditiveTable."),
    RECORDS("RecordProgram."),
    TALLY("TallyProgram.addTotals"),
    NOISE("sampleReleaseNoise"),
    RELEASE("");

    private final ImmutableList<String> markers;

    Stage(String... markers) {
      this.markers = ImmutableList.copyOf(markers);
    }
  }

  static final int STAGE_COUNT = Stage.values().length;

  final long[] sentBytes = new long[STAGE_COUNT];

  private final InMemoryNetwork network;
  private final int partyIndex;
  private final Link link;
  private final int[] rounds = new int[STAGE_COUNT];
  private long unflushedBytes;

  StageMeter(InMemoryNetwork network, int partyIndex) {
    this.network = network;
    this.partyIndex = partyIndex;
    link = network.createLink(partyIndex);
  }

  /** Runs one of several concurrent batches, and keeps its rounds if it is the deepest so far. */
  <R> R runBatch(int[] deepestRounds, Supplier<R> batch) {
    Arrays.fill(rounds, 0);
    R result = batch.get();
    if (Arrays.stream(rounds).sum() > Arrays.stream(deepestRounds).sum()) {
      System.arraycopy(rounds, 0, deepestRounds, 0, STAGE_COUNT);
    }
    return result;
  }

  @Override
  public void send(Peer peer, MemorySegment bytes) {
    unflushedBytes += bytes.byteSize();
    link.send(peer, bytes);
  }

  @Override
  public void flush() {
    if (unflushedBytes > 0) {
      sentBytes[findStage()] += unflushedBytes;
      unflushedBytes = 0;
    }
    link.flush();
  }

  @Override
  public void receive(Peer peer, MemorySegment bytes) {
    int previousRound = network.countRounds(partyIndex);
    link.receive(peer, bytes);
    if (network.countRounds(partyIndex) > previousRound) {
      rounds[findStage()] += network.countRounds(partyIndex) - previousRound;
    }
  }

  /** Returns the index of the stage; the profile of a run should omit this method. */
  private static int findStage() {
    if (Boolean.getBoolean("noStages")) {
      return STAGE_COUNT - 1;
    }
    String frames =
        StackWalker.getInstance()
            .walk(all -> all.map(x -> x.getClassName() + "." + x.getMethodName()).toList())
            .toString();
    int index = 0;
    while (Stage.values()[index].markers.stream().noneMatch(frames::contains)) {
      index++;
    }
    return index;
  }
}
