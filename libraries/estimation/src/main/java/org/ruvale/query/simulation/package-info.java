/**
 * Runs a plan on plaintext records in one process, for dummy data and as the tests' reference. Its
 * noise is not secret and it protects nothing, so no node uses it.
 */
package org.ruvale.query.simulation;
