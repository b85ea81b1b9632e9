package org.ruvale.shuffler.mix;

import static java.util.Objects.requireNonNull;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;
import org.ruvale.mix.TransportCipher;
import org.ruvale.node.Caches;
import org.ruvale.shuffler.ledger.RecordToken;
import org.ruvale.shuffler.runtime.ShufflerPool;
import org.ruvale.wire.ShufflerBucketRequest;
import org.ruvale.wire.ShufflerEmpty;
import org.ruvale.wire.ShufflerFileChunk;
import org.ruvale.wire.ShufflerRunRequest;
import org.ruvale.wire.ShufflerRuns;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This shuffler's temporary files of an external shuffle. Each has some rows, partitioned into
 * buckets by record token, after a table of the buckets' offsets. A bucket ends in a CRC32C. Tokens
 * are pseudorandom, so a bucket says nothing about a row's site, age or earlier mix. Thread-safe.
 */
final class RunFiles {
  private static final Logger LOGGER = LoggerFactory.getLogger(RunFiles.class);
  private static final int HEADER_BYTES =
      Long.BYTES + TransportCipher.RECORD_TOKEN_BYTES + Integer.BYTES;

  /** After this time without a task, the lease holder of a shuffle has failed. */
  private static final Duration MAX_IDLE_TIME = Duration.ofMinutes(10);

  private final Path parentDirectory;
  private final Cache<Long, Path> directoriesByShuffle;

  RunFiles(Path parentDirectory, ShufflerPool pool) {
    this.parentDirectory = parentDirectory;
    directoriesByShuffle =
        pool.registerCache(
            CacheBuilder.newBuilder()
                .expireAfterAccess(MAX_IDLE_TIME)
                .<Long, Path>removalListener(
                    removal -> deleteDirectory(requireNonNull(removal.getValue())))
                .build());
  }

  void writeRun(ShufflerRunRequest request, List<MixRow> rows) throws IOException {
    int bucketCount = request.getBucketCount();
    int[] offsets = new int[bucketCount + 1];
    offsets[0] = offsets.length * Integer.BYTES;
    Arrays.fill(offsets, 1, offsets.length, Integer.BYTES);
    rows.forEach(
        row -> offsets[getBucket(row, bucketCount) + 1] += HEADER_BYTES + row.ciphertext().size());
    Arrays.parallelPrefix(offsets, Math::addExact);
    ByteBuffer content = ByteBuffer.allocate(offsets[bucketCount]);
    content.asIntBuffer().put(offsets);
    int[] starts = offsets.clone();
    for (MixRow row : rows) {
      int bucket = getBucket(row, bucketCount);
      row.token().writeTo(content.position(offsets[bucket]).putLong(row.keyedRowId()));
      row.ciphertext().copyTo(content.putInt(row.ciphertext().size()));
      offsets[bucket] = content.position();
    }
    for (int bucket = 0; bucket < bucketCount; bucket++) {
      content.putInt(
          offsets[bucket],
          computeChecksum(
              content.array(), starts[bucket], offsets[bucket] - starts[bucket], bucket));
    }
    Path path = getPath(request.getShuffleId(), request.getRunIndex());
    MoreFiles.createParentDirectories(path);
    Files.write(path, content.array());
  }

  /** Returns a bucket of some runs, for {@link #parseRows}. */
  ShufflerFileChunk readBucket(ShufflerBucketRequest request) throws IOException {
    List<ByteString> parts = new ArrayList<>();
    ByteBuffer offsets = ByteBuffer.allocate(2 * Integer.BYTES);
    for (int runIndex : request.getRuns().getRunIndexesList()) {
      try (var file =
          new RandomAccessFile(getPath(request.getRuns().getShuffleId(), runIndex).toFile(), "r")) {
        file.seek((long) request.getBucket() * Integer.BYTES);
        file.readFully(offsets.array());
        long start = offsets.getInt(0);
        long end = offsets.getInt(Integer.BYTES);
        checkIntact(start >= 0 && start + Integer.BYTES <= end && end <= file.length(), runIndex);
        byte[] rows = new byte[(int) (end - start) - Integer.BYTES];
        file.seek(start);
        file.readFully(rows);
        checkIntact(
            file.readInt() == computeChecksum(rows, 0, rows.length, request.getBucket()), runIndex);
        parts.add(UnsafeByteOperations.unsafeWrap(rows));
      }
    }
    return ShufflerFileChunk.newBuilder().setContent(ByteString.copyFrom(parts)).build();
  }

  static List<MixRow> parseRows(ShufflerFileChunk bucket, boolean areAdditions) {
    List<MixRow> rows = new ArrayList<>();
    byte[] content = bucket.getContent().toByteArray();
    for (ByteBuffer buffer = ByteBuffer.wrap(content); buffer.hasRemaining(); ) {
      long rowId = buffer.getLong();
      RecordToken token = RecordToken.readToken(buffer);
      int size = buffer.getInt();
      rows.add(
          new MixRow(
              rowId,
              token,
              UnsafeByteOperations.unsafeWrap(content, buffer.position(), size),
              areAdditions));
      buffer.position(buffer.position() + size);
    }
    return rows;
  }

  ShufflerEmpty deleteRuns(ShufflerRuns runs) {
    directoriesByShuffle.invalidate(runs.getShuffleId());
    return ShufflerEmpty.getDefaultInstance();
  }

  private Path getPath(long shuffleId, int runIndex) {
    return Caches.getOrLoad(
            directoriesByShuffle,
            shuffleId,
            () -> parentDirectory.resolve(Long.toHexString(shuffleId)))
        .resolve(Integer.toString(runIndex));
  }

  /** Covers the bucket's index too, so that a wrong offset cannot select another intact bucket. */
  private static int computeChecksum(byte[] bytes, int offset, int length, int bucket) {
    CRC32C checksum = new CRC32C();
    checksum.update(Ints.toByteArray(bucket));
    checksum.update(bytes, offset, length);
    return (int) checksum.getValue();
  }

  private static void checkIntact(boolean isIntact, int runIndex) throws IOException {
    if (!isIntact) {
      throw new IOException("Run " + runIndex + " of a shuffle is corrupt");
    }
  }

  private static int getBucket(MixRow row, int bucketCount) {
    return Math.floorMod(row.token().high(), bucketCount);
  }

  private static void deleteDirectory(Path directory) {
    try {
      MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    } catch (IOException e) {
      LOGGER.warn("Deleting the runs in {} failed: {}", directory, e.getMessage());
    }
  }
}
