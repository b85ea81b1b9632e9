package org.ruvale.engine.layout;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.stream.Gatherers;

/** Loads slices, and shares them among the layouts that reference them. */
final class SliceLoader {
  private static final int MAX_CONCURRENT_LOADS =
      Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 2, 8);

  private final Executor executor;
  private final Cache<Slice.Id, Slice> slices = CacheBuilder.newBuilder().weakValues().build();

  SliceLoader(Executor executor) {
    this.executor = executor;
  }

  /** Passes each slice to {@code consumer} as soon as it is loaded, on any thread. */
  void loadSlices(List<SliceRange> ranges, Consumer<Slice> consumer) {
    var _ =
        ranges.stream()
            .gather(
                Gatherers.mapConcurrent(
                    MAX_CONCURRENT_LOADS,
                    range -> {
                      consumer.accept(
                          CompletableFuture.supplyAsync(() -> loadSlice(range), executor).join());
                      return range;
                    }))
            .toList();
  }

  private Slice loadSlice(SliceRange range) {
    try {
      return slices.get(range.getId(), () -> new Slice(range));
    } catch (ExecutionException e) {
      throw new CompletionException(e.getCause());
    }
  }
}
