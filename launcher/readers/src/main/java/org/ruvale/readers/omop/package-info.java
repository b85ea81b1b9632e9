/** Reads OMOP CDM 5.3 and 5.4, and expands concept sets with its vocabulary. */
package org.ruvale.readers.omop;
