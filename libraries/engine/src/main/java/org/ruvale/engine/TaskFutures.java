package org.ruvale.engine;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Combines the futures of parallel steps. */
public final class TaskFutures {
  private TaskFutures() {}

  /** Returns a future of all results, which fails as soon as one of {@code futures} fails. */
  public static <T> CompletableFuture<List<T>> collectResults(List<CompletableFuture<T>> futures) {
    CompletableFuture<List<T>> results =
        CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new))
            .thenApply(_ -> futures.stream().map(CompletableFuture::join).toList());
    for (CompletableFuture<T> future : futures) {
      var _ =
          future.whenComplete((_, error) -> {
            if (error != null) {
              results.completeExceptionally(error);
            }
          });
    }
    return results;
  }
}
