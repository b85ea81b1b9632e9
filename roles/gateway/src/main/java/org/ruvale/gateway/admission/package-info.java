/** A query's path through the ledger: admission, execution, debit, stored result or refund. */
package org.ruvale.gateway.admission;
