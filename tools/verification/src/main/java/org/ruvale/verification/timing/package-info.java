/** Collects the nodes' spans and counters, and shows where the time went as Markdown tables. */
package org.ruvale.verification.timing;
