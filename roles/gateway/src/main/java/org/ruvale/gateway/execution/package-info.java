/** The gateway's side of running a query on triples of aggregator workers. */
package org.ruvale.gateway.execution;
