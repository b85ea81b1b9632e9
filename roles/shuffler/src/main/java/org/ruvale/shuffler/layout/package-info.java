/** Turns clusters into person segments and tombstones, and merges segments. */
package org.ruvale.shuffler.layout;
