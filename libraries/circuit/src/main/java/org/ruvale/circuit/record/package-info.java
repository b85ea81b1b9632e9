/** Circuits over the records of each person: index selection, windows and variables. */
package org.ruvale.circuit.record;
