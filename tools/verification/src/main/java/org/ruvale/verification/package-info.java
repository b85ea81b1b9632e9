/** SQL oracle, evaluation, benchmark and history checker. */
package org.ruvale.verification;
