/** The {@code evaluate} command: joins what a local cluster's roles hold, and scores its links. */
package org.ruvale.verification.evaluation;
