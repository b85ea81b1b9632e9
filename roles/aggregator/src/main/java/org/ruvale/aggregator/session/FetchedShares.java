package org.ruvale.aggregator.session;

import java.util.List;
import org.ruvale.aggregator.column.SiteContribution;
import org.ruvale.engine.column.Column;

/**
 * This operator's 2-of-2 shares of a lease's missing columns. Each site is in one of the two lists.
 *
 * @param heldColumns the columns of each contribution
 * @param contributions all rows of the sites that this worker has fetched itself
 */
record FetchedShares(
    List<Column> heldColumns,
    List<ColumnGroup> groups,
    List<SiteContribution> contributions,
    List<ForwardedSite> forwardedSites) {}
