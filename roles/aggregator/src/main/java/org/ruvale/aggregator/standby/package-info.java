/** Stores the standby shares of sites, and evaluates record expressions on them. */
package org.ruvale.aggregator.standby;
