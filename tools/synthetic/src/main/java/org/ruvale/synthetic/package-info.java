/** Synthetic population generator. */
package org.ruvale.synthetic;
