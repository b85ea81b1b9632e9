/**
 * Bit-sliced Boolean circuits. Code describes a circuit with {@link org.ruvale.mpc.circuit.Bit} and
 * {@link org.ruvale.mpc.circuit.BitVector}, then runs it in plaintext or on shares.
 */
package org.ruvale.mpc.circuit;
