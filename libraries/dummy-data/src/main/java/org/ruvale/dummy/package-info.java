/** Runs a query on generated records, for the command line and the gateways. */
package org.ruvale.dummy;
