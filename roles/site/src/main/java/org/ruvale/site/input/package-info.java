/** Reads uploaded CSV and Parquet files as rows of text, and parses their cells. */
package org.ruvale.site.input;
