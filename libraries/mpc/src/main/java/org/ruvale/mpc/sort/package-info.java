/** Oblivious radix sort on additive shares, and the sums of groups that it makes contiguous. */
package org.ruvale.mpc.sort;
