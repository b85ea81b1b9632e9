/** Site role: ingest, encodings and column shares. */
package org.ruvale.site;
