/** Streams the rows of named tables from files or from PostgreSQL. */
package org.ruvale.readers.table;
