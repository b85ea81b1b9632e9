package org.ruvale.aggregator.session;

import java.util.List;
import org.ruvale.aggregator.column.RowShareStore;
import org.ruvale.aggregator.standby.StandbyEvaluator;
import org.ruvale.aggregator.standby.StandbyStore;

/** Where a worker gets the sites' rows: from the sites, from standby shares or from row owners. */
public record RowSources(
    RowShareStore store, RowClient client, StandbyStore standbyStore, StandbyEvaluator standby) {
  /** Returns the sites for which this worker asks the gateways to use the standby shares. */
  List<String> listStandbySites() {
    return standbyStore.listStandbySites(store::isOffline);
  }
}
