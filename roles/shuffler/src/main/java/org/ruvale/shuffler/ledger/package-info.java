/** The map between the linkers' serials and the sites' rows, which only shufflers know. */
package org.ruvale.shuffler.ledger;
