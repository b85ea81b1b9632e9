/**
 * Compiles expressions to gates. Sites run the gates on plaintext planes and aggregators on shares,
 * so each operator has one implementation.
 */
package org.ruvale.circuit.expression;
