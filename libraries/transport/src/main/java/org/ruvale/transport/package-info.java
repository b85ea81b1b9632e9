/** Mutual-TLS connections between workers, multiplexed into one byte stream for each chunk. */
package org.ruvale.transport;
