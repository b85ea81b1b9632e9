package org.ruvale.shuffler.linkers;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.ruvale.shuffler.ledger.Generation;
import org.ruvale.shuffler.ledger.UndisclosedWithdrawals;
import org.ruvale.wire.LinkerServiceGrpc.LinkerServiceBlockingStub;
import org.ruvale.wire.LinkerShards;
import org.ruvale.wire.LinkerView;
import org.ruvale.wire.ShufflerGeneration;

/**
 * An immutable snapshot of a generation's live records, and of the changes whose clusters are to be
 * computed. It does not refer to the ledger, so any thread can use it. Undisclosed withdrawals
 * count as live records.
 */
public record View(LinkerView message, BitSet removedSerials) {
  /** Half of the largest message, and the bits of 268M serials. */
  private static final int MAX_REMOVAL_BYTES = 32 << 20;

  /** Returns a view in which every live record is new. */
  public static View createComplete(Generation generation) {
    return new View(createMessage(generation).build(), listRemovedSerials(generation));
  }

  /**
   * Returns the view of the changes since {@code previous}.
   *
   * @param previousViewId the id of a view at {@code previous}, or 0
   */
  public static View createIncremental(
      Generation generation, ShufflerGeneration previous, long previousViewId) {
    int firstNewSerial = previous.getPosition().getSerialCount();
    BitSet newIndexes = generation.getUndisclosedWithdrawals().listDisclosedRemovals();
    newIndexes.andNot(new UndisclosedWithdrawals(previous).listDisclosedRemovals());
    int[] removals = newIndexes.stream().map(generation.ledger()::getRemoval).toArray();
    // The ledger has withdrawals in site order, which a linker must not see.
    Arrays.sort(removals);
    return new View(
        createMessage(generation)
            .setFirstNewSerial(firstNewSerial)
            .addAllNewRemovals(Ints.asList(removals))
            .setBaseViewId(previousViewId)
            .build(),
        listRemovedSerials(generation));
  }

  private static BitSet listRemovedSerials(Generation generation) {
    BitSet serials = generation.ledger().copyRemovedSerials();
    serials.andNot(generation.getUndisclosedWithdrawals().listSerials(generation.ledger()));
    return serials;
  }

  private static LinkerView.Builder createMessage(Generation generation) {
    return LinkerView.newBuilder()
        .setViewId(createViewId())
        .setPosition(generation.getPosition())
        .setModel(generation.state().getModel());
  }

  /** Returns a view of the same records under another model. */
  public View withModel(ByteString model) {
    return new View(
        message.toBuilder().setViewId(createViewId()).setModel(model).build(), removedSerials);
  }

  private static long createViewId() {
    return ThreadLocalRandom.current().nextLong() | 1;
  }

  public int countLiveRecords() {
    return message.getPosition().getSerialCount() - removedSerials.cardinality();
  }

  /** Returns the new live records, and the earlier records that were removed. */
  BitSet listChangedSerials() {
    BitSet serials = new BitSet();
    serials.set(message.getFirstNewSerial(), message.getPosition().getSerialCount());
    serials.andNot(removedSerials);
    message.getNewRemovalsList().stream()
        .filter(serial -> serial < message.getFirstNewSerial())
        .forEach(serials::set);
    return serials;
  }

  /** Opens the view on a linker, with all earlier removals only if the linker lacks them. */
  LinkerShards openOnLinker(LinkerServiceBlockingStub stub, long leaseToken) {
    LinkerView.Builder request = message.toBuilder().setLeaseToken(leaseToken);
    if (message.getBaseViewId() != 0) {
      try {
        return stub.openView(request.build());
      } catch (StatusRuntimeException e) {
        if (e.getStatus().getCode() != Status.Code.NOT_FOUND) {
          throw e;
        }
      }
    }
    LinkerShards shards = LinkerShards.getDefaultInstance();
    for (LinkerView part : listOpeningRequests()) {
      shards = stub.openView(part.toBuilder().setLeaseToken(leaseToken).build());
    }
    return shards;
  }

  /**
   * Returns the requests that open the view on a linker without its base. All but the last collect
   * parts of the earlier removals in a temporary view.
   */
  public List<LinkerView> listOpeningRequests() {
    BitSet earlierRemovals = (BitSet) removedSerials.clone();
    message.getNewRemovalsList().forEach(earlierRemovals::clear);
    ByteString bytes = UnsafeByteOperations.unsafeWrap(earlierRemovals.toByteArray());
    long temporaryId = createViewId();
    List<LinkerView> requests = new ArrayList<>();
    for (int offset = 0; offset == 0 || offset < bytes.size(); offset += MAX_REMOVAL_BYTES) {
      int end = Math.min(bytes.size(), offset + MAX_REMOVAL_BYTES);
      LinkerView.Builder request =
          message.toBuilder()
              .setBaseViewId(offset == 0 ? 0 : temporaryId)
              .setEarlierRemovals(bytes.substring(offset, end))
              .setEarlierRemovalsOffset(offset);
      if (end < bytes.size()) {
        request.setViewId(temporaryId).clearNewRemovals();
      }
      requests.add(request.build());
    }
    return requests;
  }
}
