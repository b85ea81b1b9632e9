/**
 * Oblivious compaction: moves the lanes whose secret member bit is set into a shorter table, whose
 * length follows from a public capacity. See journal/decisions/compaction.md.
 */
package org.ruvale.mpc.compact;
