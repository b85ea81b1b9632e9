/** Stores, indexes, reads and copies the shards of the encodings. */
package org.ruvale.linker.shard;
