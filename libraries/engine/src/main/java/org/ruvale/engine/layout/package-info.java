/** Layouts indexed for evaluation, and the permutation from row order into layout order. */
package org.ruvale.engine.layout;
