/**
 * The {@code verify} command: records what clients send and receive while nodes fail, and checks
 * that history against the promises of docs/design/failures.md.
 */
package org.ruvale.verification.history;
