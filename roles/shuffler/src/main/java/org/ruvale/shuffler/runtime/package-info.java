/** The health of other nodes, and concurrent tasks. */
package org.ruvale.shuffler.runtime;
