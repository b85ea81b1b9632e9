/** Compiles a query document to a plan; no I/O. */
package org.ruvale.query;
