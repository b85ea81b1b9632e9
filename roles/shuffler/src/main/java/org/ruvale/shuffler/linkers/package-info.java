/** The client of the linkers: shard assignment and repair, and jobs that compute clusters. */
package org.ruvale.shuffler.linkers;
