/** Identifier normalization, blocking tokens and sketches. */
package org.ruvale.encoding;
