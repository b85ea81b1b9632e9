/** Which triple evaluates which tasks of a query. Nothing here does I/O or reads a clock. */
package org.ruvale.scheduling;
