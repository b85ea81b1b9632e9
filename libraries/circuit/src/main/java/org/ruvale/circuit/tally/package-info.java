/** Sums over units: histograms and sums of products for each group. */
package org.ruvale.circuit.tally;
