/** One worker's part in one attempt of a query; {@code Session} lists the steps. */
package org.ruvale.aggregator.session;
