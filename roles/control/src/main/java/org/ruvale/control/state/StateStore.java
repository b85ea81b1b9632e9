package org.ruvale.control.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Checkpoint;
import org.rocksdb.CompressionType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * A RocksDB working copy of the state. It has no write-ahead log: each start rebuilds it from a
 * checkpoint and the Raft log. Not thread-safe.
 */
final class StateStore implements AutoCloseable {
  private static final long WRITE_BUFFER_BYTES = 8 << 20;

  /**
   * Each query leaves a tombstone under this prefix, and RocksDB's scans visit all that no
   * compaction has removed. The few live keys are therefore also kept in memory.
   */
  private static final String MIRRORED_PREFIX = "open-query/";

  private static final int FILTER_BITS_PER_KEY = 10;

  private final NavigableMap<String, byte[]> mirroredValues = new TreeMap<>();
  private final Options options;
  private final BloomFilter filter;
  private final WriteOptions writeOptions;
  private final RocksDB database;
  private final Consumer<Throwable> readFailureListener;

  /** Replaces {@code directory} with a verified copy of {@code checkpoint}, or an empty store. */
  StateStore(Path directory, @Nullable Path checkpoint, Consumer<Throwable> readFailureListener)
      throws IOException {
    this.readFailureListener = readFailureListener;
    Directories.deleteRecursively(directory);
    Files.createDirectories(directory);
    // A fixed directory, because a killed process would leave one library in /tmp at each start.
    NativeLibraryLoader.getInstance().loadLibrary(directory.toString());
    if (checkpoint != null) {
      copyCheckpoint(checkpoint, directory);
    }
    filter = new BloomFilter(FILTER_BITS_PER_KEY);
    options =
        new Options()
            .setCreateIfMissing(checkpoint == null)
            .setWriteBufferSize(WRITE_BUFFER_BYTES)
            .setCompressionType(CompressionType.LZ4_COMPRESSION)
            .setBottommostCompressionType(CompressionType.ZSTD_COMPRESSION)
            .setTableFormatConfig(new BlockBasedTableConfig().setFilterPolicy(filter))
            .setAllowFAllocate(false)
            .setAvoidFlushDuringShutdown(true)
            .setInfoLogLevel(InfoLogLevel.WARN_LEVEL);
    writeOptions = new WriteOptions().setDisableWAL(true);
    try {
      database = RocksDB.open(options, directory.toString());
    } catch (RocksDBException e) {
      throw new IOException("Cannot open the checkpoint " + checkpoint, e);
    }
    try {
      database.verifyChecksum();
    } catch (RocksDBException e) {
      database.close();
      throw new IOException("The checkpoint " + checkpoint + " is corrupt", e);
    }
    forEachEntry(
        MIRRORED_PREFIX,
        "",
        Integer.MAX_VALUE,
        (key, value) -> mirroredValues.put(new String(key, UTF_8), value));
  }

  byte @Nullable [] getValue(String key) {
    try {
      return database.get(key.getBytes(UTF_8));
    } catch (RocksDBException e) {
      readFailureListener.accept(e);
      throw new UncheckedIOException(new IOException(e));
    }
  }

  /** Returns up to {@code limit} values under {@code prefix}, from {@code prefix + start} on. */
  List<byte[]> scanValues(String prefix, String start, int limit) {
    if (prefix.equals(MIRRORED_PREFIX)) {
      return mirroredValues.tailMap(prefix + start).values().stream().limit(limit).toList();
    }
    List<byte[]> values = new ArrayList<>();
    forEachEntry(prefix, start, limit, (_, value) -> values.add(value));
    return values;
  }

  private void forEachEntry(
      String prefix, String start, int limit, BiConsumer<byte[], byte[]> consumer) {
    try (Slice end = new Slice((prefix + Character.MAX_VALUE).getBytes(UTF_8));
        ReadOptions bounds = new ReadOptions().setIterateUpperBound(end);
        RocksIterator iterator = database.newIterator(bounds)) {
      iterator.seek((prefix + start).getBytes(UTF_8));
      for (int count = 0; iterator.isValid() && count < limit; iterator.next(), count++) {
        consumer.accept(iterator.key(), iterator.value());
      }
      iterator.status();
    } catch (RocksDBException e) {
      readFailureListener.accept(e);
      throw new UncheckedIOException(new IOException(e));
    }
  }

  /** Applies {@code writes} atomically; an empty value deletes its key. */
  void writeValues(Map<String, Optional<byte[]>> writes) {
    try (WriteBatch batch = new WriteBatch()) {
      for (var write : writes.entrySet()) {
        if (write.getValue().isPresent()) {
          batch.put(write.getKey().getBytes(UTF_8), write.getValue().get());
        } else {
          batch.delete(write.getKey().getBytes(UTF_8));
        }
      }
      database.write(writeOptions, batch);
      writes.forEach((key, value) -> {
        if (key.startsWith(MIRRORED_PREFIX)) {
          mirroredValues.compute(key, (_, _) -> value.orElse(null));
        }
      });
    } catch (RocksDBException e) {
      throw new UncheckedIOException(new IOException(e));
    }
  }

  /** Creates a checkpoint from hard links, at a cost that does not grow with the state. */
  void createCheckpoint(Path directory) throws IOException {
    try (Checkpoint checkpoint = Checkpoint.create(database)) {
      checkpoint.createCheckpoint(directory.toString());
    } catch (RocksDBException e) {
      throw new IOException("Cannot create the checkpoint " + directory, e);
    }
  }

  @Override
  public void close() {
    database.close();
    writeOptions.close();
    options.close();
    filter.close();
  }

  private static void copyCheckpoint(Path checkpoint, Path directory) throws IOException {
    for (Path file : MoreFiles.listFiles(checkpoint)) {
      Path copy = directory.resolve(file.getFileName());
      if (file.toString().endsWith(".sst")) {
        Files.createLink(copy, file);
      } else {
        Files.copy(file, copy);
      }
    }
  }
}
