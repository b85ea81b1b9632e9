/** The stored form of a batch: one immutable file of compressed column blocks. */
package org.ruvale.site.segment;
