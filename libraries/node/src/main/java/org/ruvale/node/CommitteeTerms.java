package org.ruvale.node;

import static java.util.Objects.requireNonNull;

import java.util.Comparator;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BinaryOperator;
import org.ruvale.wire.AggregatorCommittee;

/**
 * The latest committee that a node has heard of. A gateway gives each switch a higher term, and the
 * workers' load reports carry it to the other gateways. It affects only the caches' hit rate.
 */
public final class CommitteeTerms {
  /** The term of a committee that only one query tries. */
  public static final long TRIAL = -1;

  /** The term of an attempt that only fills the caches of a spare committee. */
  public static final long SPARE = -2;

  public static final Comparator<AggregatorCommittee> ORDER =
      Comparator.comparingLong(AggregatorCommittee::getTerm)
          .thenComparing(committee -> committee.getOperatorsList().toString());

  private final AtomicReference<AggregatorCommittee> latest =
      new AtomicReference<>(AggregatorCommittee.getDefaultInstance());

  public void recordCommittee(AggregatorCommittee committee) {
    if (committee.getTerm() > 0) {
      latest.accumulateAndGet(committee, BinaryOperator.maxBy(ORDER));
    }
  }

  public AggregatorCommittee getLatest() {
    return requireNonNull(latest.get());
  }
}
