package org.ruvale.shuffler.files;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import org.ruvale.node.TaskGroup;
import org.ruvale.shuffler.runtime.ShufflerPool;

/**
 * The verified and parsed files that tasks have read recently. A shuffler gets the tasks of its own
 * files, so it caches only its share. Thread-safe.
 */
public final class FileCache<T> {
  private static final Duration MAX_IDLE_TIME = Duration.ofMinutes(2);

  private final TaskGroup.Task<ByteString, T> loader;
  private final Cache<ByteString, T> contents;

  public FileCache(ShufflerPool pool, TaskGroup.Task<ByteString, T> loader) {
    this.loader = loader;
    contents =
        pool.registerCache(
            CacheBuilder.newBuilder().softValues().expireAfterAccess(MAX_IDLE_TIME).build());
  }

  public T getContent(ByteString digest) throws IOException {
    try {
      return contents.get(digest, () -> loader.runTask(digest));
    } catch (ExecutionException e) {
      throw new IOException(e.getMessage(), e);
    }
  }
}
