/** Runs the encoder and the linkage functions in one process, and scores them against labels. */
package org.ruvale.verification.linkage;
