package org.ruvale.aggregator.session;

import org.ruvale.aggregator.column.RowShareStore;

/** Where a worker gets the sites' rows: from the sites, from standby shares or from row owners. */
public record RowSources(ContributionSource contributions, RowShareStore store, RowClient client) {}
