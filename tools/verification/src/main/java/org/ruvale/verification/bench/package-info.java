/** The {@code bench} command: loads a cluster, drives the standard load and checks every answer. */
package org.ruvale.verification.bench;
