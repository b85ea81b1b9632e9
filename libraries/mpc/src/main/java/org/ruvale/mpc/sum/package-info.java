/**
 * Sums over lanes. Every result is an additive share modulo 2^64, so that the sums of batches and
 * shards merge by local addition.
 */
package org.ruvale.mpc.sum;
