/** The conversions between rho and epsilon, for the ledger and the planner. */
package org.ruvale.accounting;
