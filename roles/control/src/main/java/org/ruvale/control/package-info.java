/** Control role: replicated log, epochs and budget ledger. */
package org.ruvale.control;
