/** The engine's RPCs and sources: queries, debits, and the sites' rows. */
package org.ruvale.aggregator.session;
