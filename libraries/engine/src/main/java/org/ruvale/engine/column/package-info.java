/** Record columns, and the cache of their replicated shares. */
package org.ruvale.engine.column;
