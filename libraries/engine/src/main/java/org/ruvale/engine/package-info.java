/**
 * One worker's part in a query. {@code LeaseSession} runs the stages load, admit, fetch, select and
 * evaluate, and {@code ReleaseSession} reduce and release. All I/O is behind {@code LinkSource},
 * {@code ChunkSource}, {@code ShareSource}, {@code DebitSource} and {@code GatewayLink}.
 */
package org.ruvale.engine;
