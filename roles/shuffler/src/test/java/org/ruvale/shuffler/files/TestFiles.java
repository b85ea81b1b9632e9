package org.ruvale.shuffler.files;

import io.grpc.Channel;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.ruvale.shuffler.runtime.HealthMonitor;
import org.ruvale.shuffler.runtime.ShufflerPool;
import org.ruvale.storage.FileStore;
import org.ruvale.storage.ReplicatedStore;

/** The files of a shuffler that has no peer. */
public final class TestFiles {
  private TestFiles() {}

  public static ShufflerFiles openFiles(Path directory) throws IOException {
    return new ShufflerFiles(
        new ReplicatedStore(FileStore.open(directory), "shuffler", Map::of),
        new ShufflerPool(
            "shuffler",
            List::of,
            _ -> "shuffler",
            new HealthMonitor(Map.<String, Channel>of()::get)));
  }
}
