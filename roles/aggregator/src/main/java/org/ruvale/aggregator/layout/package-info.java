/** The layout files that a worker keeps on its disk. */
package org.ruvale.aggregator.layout;
