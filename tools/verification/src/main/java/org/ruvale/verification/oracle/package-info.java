/**
 * The plaintext reference: pools the ingested CSV files in DuckDB and translates query documents to
 * SQL. It shares no parsing, planning or evaluation code with the engine.
 */
package org.ruvale.verification.oracle;
