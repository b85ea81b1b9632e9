/** Shuffler role: mixes, layouts and epochs. */
package org.ruvale.shuffler;
