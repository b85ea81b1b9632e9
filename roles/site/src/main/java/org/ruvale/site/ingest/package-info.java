/** Validates, stores, replicates and commits batches. */
package org.ruvale.site.ingest;
