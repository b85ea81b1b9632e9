/** Compiles a query plan into bit-sliced circuits. */
package org.ruvale.circuit;
