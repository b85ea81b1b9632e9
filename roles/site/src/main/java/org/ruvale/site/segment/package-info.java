/** The stored form of a batch: one immutable file of compressed row groups. */
package org.ruvale.site.segment;
