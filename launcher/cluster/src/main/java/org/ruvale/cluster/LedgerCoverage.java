package org.ruvale.cluster;

import com.google.common.collect.Maps;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.ruvale.config.Committee;
import org.ruvale.config.NetworkConfig;
import org.ruvale.config.Role;
import org.ruvale.controlclient.Restores;
import org.ruvale.wire.ControlRestore;

/**
 * The aggregator operators that have had a worker since a backup, by whether all those workers have
 * reported a complete journal of their debits.
 */
record LedgerCoverage(List<String> completeOperators, List<String> incompleteOperators) {
  static LedgerCoverage create(ControlRestore restore, NetworkConfig network) {
    // A worker that was removed since the backup has taken its journal with it.
    Map<String, String> operatorsByWorker = new HashMap<>(restore.getOperatorsByWorkerMap());
    network
        .getNodes(Role.AGGREGATOR)
        .forEach(worker -> operatorsByWorker.put(worker.name(), worker.organization()));
    Map<Boolean, List<String>> operatorsByCompleteness =
        network.aggregatorOperators().stream()
            .filter(operatorsByWorker::containsValue)
            .collect(
                Collectors.partitioningBy(operator ->
                    Maps.filterValues(operatorsByWorker, operator::equals).keySet().stream()
                        .allMatch(worker -> Restores.isJournalComplete(restore, worker))));
    return new LedgerCoverage(
        operatorsByCompleteness.getOrDefault(true, List.of()),
        operatorsByCompleteness.getOrDefault(false, List.of()));
  }

  /** Only the three operators of its committee have confirmed a query's debit. */
  boolean mayLackDebits() {
    return incompleteOperators.size() >= Committee.SIZE;
  }
}
