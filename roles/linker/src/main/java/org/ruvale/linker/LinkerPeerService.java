package org.ruvale.linker;

import static org.ruvale.linker.UnaryCalls.sendResponse;

import com.google.protobuf.UnsafeByteOperations;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.util.Arrays;
import java.util.function.LongFunction;
import org.ruvale.linker.shard.Frame;
import org.ruvale.linker.shard.Shard;
import org.ruvale.linker.shard.ShardStore;
import org.ruvale.linker.shard.StagedMix;
import org.ruvale.wire.LinkerBlocks;
import org.ruvale.wire.LinkerBlocksRequest;
import org.ruvale.wire.LinkerEmpty;
import org.ruvale.wire.LinkerEncodings;
import org.ruvale.wire.LinkerEncodingsRequest;
import org.ruvale.wire.LinkerFrames;
import org.ruvale.wire.LinkerFramesRequest;
import org.ruvale.wire.LinkerPeerServiceGrpc;
import org.ruvale.wire.LinkerShardCount;
import org.ruvale.wire.LinkerStagedFramesRequest;

/** Serves this linker's shards to the other linkers. */
final class LinkerPeerService extends LinkerPeerServiceGrpc.LinkerPeerServiceImplBase {
  private static final int FRAME_BATCH_BYTES = 8 << 20;

  private final ShardStore store;
  private final LongFunction<StagedMix> getStagedMix;

  LinkerPeerService(ShardStore store, LongFunction<StagedMix> getStagedMix) {
    this.getStagedMix = getStagedMix;
    this.store = store;
  }

  @Override
  public void findBlocks(LinkerBlocksRequest request, StreamObserver<LinkerBlocks> observer) {
    sendResponse(
        observer,
        () -> {
          long[] blockKeys = new long[request.getBlockKeysCount()];
          Arrays.setAll(blockKeys, request::getBlockKeys);
          LinkerBlocks.Builder response = LinkerBlocks.newBuilder();
          for (int[] serials :
              store.createReader(request.getPosition()).findBlocks(blockKeys, request.getLimit())) {
            response.addMemberCounts(serials.length);
            for (int serial : serials) {
              response.addSerials(serial);
            }
          }
          return response.build();
        });
  }

  @Override
  public void getEncodings(
      LinkerEncodingsRequest request, StreamObserver<LinkerEncodings> observer) {
    sendResponse(
        observer,
        () -> {
          int[] serials = new int[request.getSerialsCount()];
          Arrays.setAll(serials, request::getSerials);
          LinkerEncodings.Builder response = LinkerEncodings.newBuilder();
          for (byte[] encoding : store.createReader(request.getPosition()).readEncodings(serials)) {
            response.addEncodings(UnsafeByteOperations.unsafeWrap(encoding));
          }
          return response.build();
        });
  }

  @Override
  public void countShards(LinkerEmpty request, StreamObserver<LinkerShardCount> observer) {
    sendResponse(
        observer, () -> LinkerShardCount.newBuilder().setShardCount(store.countShards()).build());
  }

  @Override
  public void readStagedFrames(
      LinkerStagedFramesRequest request, StreamObserver<LinkerFrames> observer) {
    sendResponse(
        observer,
        () -> getStagedMix.apply(request.getMixId()).selectFrames(request.getShardMask()));
  }

  @Override
  public void readFrames(LinkerFramesRequest request, StreamObserver<LinkerFrames> observer) {
    sendResponse(
        observer,
        () -> {
          Shard shard =
              store
                  .findShard(request.getPosition().getGeneration(), request.getShard())
                  .orElseThrow(Status.UNAVAILABLE::asRuntimeException);
          if (!shard.hasPosition(request.getPosition())) {
            throw Status.NOT_FOUND.asRuntimeException();
          }
          LinkerFrames.Builder response = LinkerFrames.newBuilder();
          for (Frame frame : shard.readFrames(request.getPosition(), FRAME_BATCH_BYTES)) {
            response.addFrames(UnsafeByteOperations.unsafeWrap(frame.bytes()));
          }
          return response.build();
        });
  }
}
