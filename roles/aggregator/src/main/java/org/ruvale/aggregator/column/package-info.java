/** The sites' column shares: fetching, checking and caching them. */
package org.ruvale.aggregator.column;
