/** Keyless comparison, scoring and clustering of encodings. */
package org.ruvale.linkage;
