/** Finds the components of the match graph that a change touches, and clusters them. */
package org.ruvale.linker.search;
