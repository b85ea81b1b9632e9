/** One party of the three-party protocol: its links, pairwise keys, shares and resharing. */
package org.ruvale.mpc.party;
