/** Pulls encrypted encodings from the sites, shuffles them and sends them to the linkers. */
package org.ruvale.shuffler.mix;
