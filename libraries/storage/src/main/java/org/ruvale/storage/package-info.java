/** Checksummed immutable files, replicated and repaired. */
package org.ruvale.storage;
