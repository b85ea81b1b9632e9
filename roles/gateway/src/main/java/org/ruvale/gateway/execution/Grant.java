package org.ruvale.gateway.execution;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.ruvale.config.NodeDescriptor;
import org.ruvale.scheduling.Lease;
import org.ruvale.wire.AggregatorCommand;
import org.ruvale.wire.AggregatorLease;

/**
 * A lease that its workers have been sent.
 *
 * @param id the lease's in messages
 * @param fetchedWorkers grows, like {@code evaluatedWorkers}
 */
record Grant(
    long id,
    Lease lease,
    Triple triple,
    List<Triple> rowOwners,
    Set<NodeDescriptor> fetchedWorkers,
    Set<NodeDescriptor> evaluatedWorkers) {
  Grant(long id, Lease lease, Function<String, Triple> getTriple) {
    this(
        id,
        lease,
        getTriple.apply(lease.triple()),
        lease.rowOwners().stream().map(getTriple).toList(),
        new HashSet<>(),
        new HashSet<>());
  }

  long getWeight() {
    return (long) Math.ceil(lease.cost() * ExecutionRequest.FIXED_PRICE);
  }

  AggregatorCommand createCommand() {
    return AggregatorCommand.newBuilder()
        .setLease(
            AggregatorLease.newBuilder()
                .setId(id)
                .setTriple(triple.toMessage())
                .setTasks(ByteString.copyFrom(lease.tasks().toByteArray()))
                .setHomeTasks(ByteString.copyFrom(lease.homeTasks().toByteArray()))
                .addAllRowOwners(Lists.transform(rowOwners, Triple::toMessage))
                .setWeight(getWeight()))
        .build();
  }
}
