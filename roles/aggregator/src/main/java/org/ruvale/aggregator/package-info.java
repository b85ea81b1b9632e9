/** Aggregator role: evaluates queries on shares. */
package org.ruvale.aggregator;
