/** Chooses how each chunk of persons is compacted, once its capacity is open. */
package org.ruvale.circuit.compact;
