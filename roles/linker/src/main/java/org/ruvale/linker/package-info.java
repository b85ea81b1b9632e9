/** Linker role: sharded incremental linkage. */
package org.ruvale.linker;
