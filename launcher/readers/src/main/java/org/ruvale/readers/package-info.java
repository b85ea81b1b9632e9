/**
 * Converts a hospital's data to one CSV file, which the site validates and commits like any other.
 */
package org.ruvale.readers;
