package org.ruvale.linker;

import static org.ruvale.linker.UnaryCalls.sendResponse;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.crypto.tink.util.SecretBytes;
import io.grpc.Channel;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.ruvale.linker.search.LinkWorker;
import org.ruvale.linker.search.View;
import org.ruvale.linker.shard.RemoteShardReader;
import org.ruvale.linker.shard.Shard;
import org.ruvale.linker.shard.ShardCopier;
import org.ruvale.linker.shard.ShardReader;
import org.ruvale.linker.shard.ShardRouter;
import org.ruvale.linker.shard.ShardStore;
import org.ruvale.linker.shard.Sharding;
import org.ruvale.linker.shard.StagedMix;
import org.ruvale.node.Failpoints;
import org.ruvale.wire.LinkerCompactRequest;
import org.ruvale.wire.LinkerCopyRequest;
import org.ruvale.wire.LinkerEmpty;
import org.ruvale.wire.LinkerFitRequest;
import org.ruvale.wire.LinkerFitResponse;
import org.ruvale.wire.LinkerLinkRequest;
import org.ruvale.wire.LinkerLinkResponse;
import org.ruvale.wire.LinkerMix;
import org.ruvale.wire.LinkerRetainRequest;
import org.ruvale.wire.LinkerServiceGrpc;
import org.ruvale.wire.LinkerShards;
import org.ruvale.wire.LinkerShardsRequest;
import org.ruvale.wire.LinkerView;

/** Serves the shufflers, under the token of the lease holder. */
final class LinkerService extends LinkerServiceGrpc.LinkerServiceImplBase {
  private static final LinkerEmpty EMPTY = LinkerEmpty.getDefaultInstance();
  private static final int MAX_STAGED_FRAME_COUNT = 16 * Sharding.SHARD_COUNT;

  private final String nodeName;
  private final ShardStore store;
  private final Function<String, Channel> peers;
  private final Function<LinkerMix, SecretBytes> unwrapTransportKey;
  private final LinkWorker worker;
  private final AtomicLong highestLeaseToken = new AtomicLong();
  private volatile boolean hasReceivedCopies;
  private final Cache<Long, StagedMix> stagedMixes =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumWeight(MAX_STAGED_FRAME_COUNT)
          .<Long, StagedMix>weigher((_, mix) -> mix.frames().size())
          .expireAfterAccess(Duration.ofMinutes(2))
          .build();
  private final Cache<Long, View> views =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumSize(4)
          .expireAfterAccess(Duration.ofDays(7))
          .build();

  LinkerService(
      String nodeName,
      ShardStore store,
      Function<String, Channel> peers,
      Function<LinkerMix, SecretBytes> unwrapTransportKey,
      LinkWorker worker) {
    this.nodeName = nodeName;
    this.store = store;
    this.peers = peers;
    this.unwrapTransportKey = unwrapTransportKey;
    this.worker = worker;
  }

  @Override
  public void getShards(LinkerShardsRequest request, StreamObserver<LinkerShards> observer) {
    sendFenced(
        request.getLeaseToken(),
        observer,
        () -> createShardsResponse(store.locateShards(request.getPosition())));
  }

  @Override
  public void stageMix(LinkerMix mix, StreamObserver<LinkerEmpty> observer) {
    sendFenced(
        mix.getLeaseToken(),
        observer,
        () -> {
          stagedMixes.put(
              mix.getPosition().getMixId(),
              mix.getSource().isEmpty()
                  ? StagedMix.decryptMix(mix, unwrapTransportKey.apply(mix))
                  : StagedMix.fetchMix(mix, peers.apply(mix.getSource())));
          Failpoints.hit("linker.mix-staged");
          return EMPTY;
        });
  }

  @Override
  public void commitMix(LinkerShardsRequest request, StreamObserver<LinkerShards> observer) {
    sendFenced(
        request.getLeaseToken(),
        observer,
        () -> {
          StagedMix mix = stagedMixes.asMap().remove(request.getPosition().getMixId());
          long shardMask = requireFound(mix, "staged mix").appendTo(store);
          Failpoints.hit("linker.mix-committed");
          return createShardsResponse(shardMask);
        });
  }

  @Override
  public void openView(LinkerView request, StreamObserver<LinkerShards> observer) {
    sendFenced(
        request.getLeaseToken(),
        observer,
        () -> {
          if (views.getIfPresent(request.getViewId()) == null
              || request.getViewId() == request.getBaseViewId()) {
            View base = request.getBaseViewId() == 0 ? null : getView(request.getBaseViewId());
            views.put(request.getViewId(), new View(request, base));
          }
          return createShardsResponse(store.syncShards(request.getPosition()));
        });
  }

  @Override
  public void link(LinkerLinkRequest request, StreamObserver<LinkerLinkResponse> observer) {
    sendFenced(
        request.getLeaseToken(),
        observer,
        () -> {
          Failpoints.hit("linker.linking");
          View view = getView(request.getViewId());
          ShardReader shards =
              new ShardRouter(
                  request.getShardMasksMap(),
                  nodeName,
                  linker ->
                      linker.equals(nodeName)
                          ? store.createReader(view.getPosition())
                          : new RemoteShardReader(peers.apply(linker), view.getPosition()));
          return worker.linkSeeds(request, view, shards);
        });
  }

  @Override
  public void fitModel(LinkerFitRequest request, StreamObserver<LinkerFitResponse> observer) {
    sendResponse(observer, () -> worker.fitModel(request));
  }

  @Override
  public void copyShard(LinkerCopyRequest request, StreamObserver<LinkerEmpty> observer) {
    sendFenced(
        request.getLeaseToken(),
        observer,
        () -> {
          Shard shard = store.getOrCreateShard(request.getGeneration(), request.getShard());
          ShardCopier.copyShard(shard, request.getShard(), peers.apply(request.getSource()));
          Failpoints.hit("linker.shard-copied");
          return EMPTY;
        });
  }

  @Override
  public void compactShards(LinkerCompactRequest request, StreamObserver<LinkerEmpty> observer) {
    sendFenced(
        request.getLeaseToken(),
        observer,
        () -> {
          View view = getView(request.getViewId());
          if (request.getRequiresAllShards()) {
            store.checkAllShardsHave(view.getPosition());
          }
          store.compactShards(view.getPosition(), view::isRemoved, request.getMinRecordCount());
          return EMPTY;
        });
  }

  @Override
  public void retainShards(LinkerRetainRequest request, StreamObserver<LinkerEmpty> observer) {
    sendFenced(
        request.getLeaseToken(),
        observer,
        () -> {
          store.retainShards(request.getShardMasksMap());
          if (!request.getAwaitsCopies()) {
            hasReceivedCopies = true;
          }
          return EMPTY;
        });
  }

  /** Returns whether a lease holder has found, since the start, that no shard remains to copy. */
  boolean hasReceivedCopies() {
    return hasReceivedCopies;
  }

  StagedMix getStagedMix(long mixId) {
    return requireFound(stagedMixes.getIfPresent(mixId), "staged mix");
  }

  /** Refuses a shuffler that has lost the lease, such as one that wakes from a pause. */
  private <T> void sendFenced(long leaseToken, StreamObserver<T> observer, Callable<T> call) {
    sendResponse(
        observer,
        () -> {
          long highestToken = highestLeaseToken.accumulateAndGet(leaseToken, Math::max);
          if (leaseToken < highestToken) {
            throw Status.FAILED_PRECONDITION
                .withDescription("lease_token " + leaseToken + " precedes " + highestToken)
                .asRuntimeException();
          }
          return call.call();
        });
  }

  private View getView(long viewId) {
    return requireFound(views.getIfPresent(viewId), "view");
  }

  private LinkerShards createShardsResponse(long shardMask) {
    return LinkerShards.newBuilder()
        .setShardMask(shardMask)
        .setWorkerCount(worker.getWorkerCount())
        .build();
  }

  private static <T> T requireFound(@Nullable T value, String description) {
    if (value == null) {
      throw Status.NOT_FOUND.withDescription("Unknown " + description).asRuntimeException();
    }
    return value;
  }
}
