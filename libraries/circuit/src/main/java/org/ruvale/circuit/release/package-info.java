/** Disclosure control on shares: the only code that produces values which leave the aggregators. */
package org.ruvale.circuit.release;
