package org.ruvale.node;

import com.google.common.base.Throwables;
import com.google.common.cache.Cache;
import com.google.common.util.concurrent.ExecutionError;
import com.google.common.util.concurrent.UncheckedExecutionException;
import java.util.concurrent.ExecutionException;
import java.util.function.Supplier;

/** Reads a Guava cache without its wrapper exceptions. */
public final class Caches {
  private Caches() {}

  /**
   * Loads an absent value once for all concurrent callers, and throws what {@code loader} threw.
   */
  public static <K, V> V getOrLoad(Cache<K, V> cache, K key, Supplier<V> loader) {
    try {
      return cache.get(key, loader::get);
    } catch (ExecutionException | UncheckedExecutionException | ExecutionError e) {
      if (e.getCause() != null) {
        Throwables.throwIfUnchecked(e.getCause());
      }
      throw new IllegalStateException(e);
    }
  }
}
