package org.ruvale.circuit.compact;

import org.ruvale.mpc.noise.Padding;

/**
 * An opened upper bound of a chunk's selected persons.
 *
 * @param value their number plus {@code padding}
 */
public record Capacity(int value, Padding padding) {}
