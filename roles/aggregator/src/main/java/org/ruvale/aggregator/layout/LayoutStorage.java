package org.ruvale.aggregator.layout;

import com.google.protobuf.ByteString;
import io.grpc.Channel;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.ruvale.aggregator.TaskHomes;
import org.ruvale.config.NodeDescriptor;
import org.ruvale.config.Role;
import org.ruvale.controlclient.ControlClient;
import org.ruvale.controlclient.ControlException;
import org.ruvale.layout.LayoutFileSource;
import org.ruvale.layout.RetainedManifests;
import org.ruvale.layout.ShufflerFileClient;
import org.ruvale.node.Loops;
import org.ruvale.node.NodeContext;
import org.ruvale.scheduling.TaskPlacement;
import org.ruvale.wire.ShufflerRangesRequest;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps each file of the retained epochs' layouts on two workers of this operator, its homes. The
 * other workers read their slices from those or from the shufflers.
 */
public final class LayoutStorage implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(LayoutStorage.class);
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(2);

  private final NodeContext context;
  private final ControlClient control;
  private final RetainedManifests manifests;
  private final StoredLayouts files;
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("layout-storage").daemon().factory());
  private volatile int missingFileCount;
  private boolean hasFailed;

  public LayoutStorage(NodeContext context, ControlClient control) {
    this.context = context;
    this.control = control;
    manifests = new RetainedManifests(control);
    var remote =
        new RemoteFiles(
            new ShufflerFileClient(() -> getChannels(Stream.concat(listShufflers(), listPeers()))),
            new ShufflerFileClient(() -> getChannels(listShufflers())));
    try {
      files =
          new StoredLayouts(
              context.dataDirectory().resolve("layouts"), remote, this::isHome, context.ticker());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public StoredLayouts getFiles() {
    return files;
  }

  /** Returns the files that this worker should store and lacked at the last check. */
  public int getMissingFileCount() {
    return missingFileCount;
  }

  public void start() {
    context
        .rpcServer()
        .register(
            new PeerLayoutService(files),
            PeerLayoutService.createAccessPolicy(context.principal()));
    var _ =
        timer.scheduleWithFixedDelay(
            Loops.continueOnFailure(this::checkFiles),
            0,
            CHECK_INTERVAL.toMillis(),
            TimeUnit.MILLISECONDS);
  }

  @Override
  public void close() {
    timer.shutdownNow();
  }

  private void checkFiles() {
    try {
      synchronizeFiles();
      hasFailed = false;
    } catch (IOException | ControlException e) {
      if (!hasFailed) {
        LOGGER.warn("cannot update the layout files, and will retry: {}", e.getMessage());
      }
      hasFailed = true;
    }
  }

  /** One file that no node has must not keep the others from being stored. */
  private void synchronizeFiles() throws IOException {
    Set<ByteString> retained =
        manifests.readManifests(control.getState().retainedEpochs()).stream()
            .flatMap(manifest -> StoredLayouts.listDigests(manifest).stream())
            .collect(Collectors.toSet());
    files.deleteOtherFiles(retained);
    List<ByteString> missing = files.listMissingFiles(retained);
    int missingCount = missing.size();
    missingFileCount = missingCount;
    IOException failure = null;
    for (ByteString digest : missing) {
      try {
        var _ = files.storeFile(digest);
        missingCount--;
      } catch (IOException e) {
        failure = e;
      }
    }
    missingFileCount = missingCount;
    if (failure != null) {
      throw failure;
    }
  }

  private boolean isHome(ByteString digest) {
    int task = Math.floorMod(digest.asReadOnlyByteBuffer().getInt(), TaskPlacement.TASK_COUNT);
    return TaskHomes.listHomes(context.network(), context.self().organization(), task)
        .contains(context.self());
  }

  private Stream<NodeDescriptor> listShufflers() {
    return context.network().getNodes(Role.SHUFFLER).stream();
  }

  private Stream<NodeDescriptor> listPeers() {
    return context.network().getNodes(Role.AGGREGATOR, context.self().organization()).stream()
        .filter(worker -> !worker.equals(context.self()));
  }

  private List<Channel> getChannels(Stream<NodeDescriptor> nodes) {
    return nodes.<Channel>map(context.channels()::getChannel).toList();
  }

  /**
   * Only the shufflers' answers tell that a file is lost, so that a dead worker does not delay it.
   */
  private record RemoteFiles(LayoutFileSource allNodes, LayoutFileSource shufflers)
      implements LayoutFileSource {
    @Override
    public byte[] readFile(ByteString digest) throws IOException {
      try {
        return allNodes.readFile(digest);
      } catch (IOException e) {
        return shufflers.readFile(digest);
      }
    }

    @Override
    public byte[] readRanges(ShufflerRangesRequest request) throws IOException {
      try {
        return allNodes.readRanges(request);
      } catch (IOException e) {
        return shufflers.readRanges(request);
      }
    }
  }
}
