/** Records where a node's time goes, for its monitoring port. */
package org.ruvale.trace;
