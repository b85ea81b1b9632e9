/**
 * The layout of an epoch: each person's rows, as immutable segments with live masks. Shufflers
 * write layouts and aggregators read them.
 */
package org.ruvale.layout;
