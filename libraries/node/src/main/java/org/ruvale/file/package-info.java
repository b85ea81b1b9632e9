/** Durable small files and append-only logs. */
package org.ruvale.file;
