package org.ruvale.aggregator.standby;

import static java.nio.file.StandardOpenOption.READ;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.List;
import java.util.function.ObjIntConsumer;
import java.util.zip.CRC32C;
import org.ruvale.sharing.ColumnSharing;
import org.ruvale.sharing.MaskStreams;
import org.ruvale.sharing.StandbyChunks;
import org.ruvale.sharing.StandbyLayout;
import org.ruvale.storage.FileFormat;
import org.ruvale.storage.FileOutput;
import org.ruvale.storage.FileStore;
import org.ruvale.storage.MappedFile;
import org.ruvale.wire.StandbyChunk;
import org.ruvale.wire.StandbyFileHeader;
import org.ruvale.wire.StandbyShare;

/**
 * This operator's shares of a chunk, on disk. A query reads only the planes that it needs, and
 * verifies each one's checksum, as a damaged share would silently change the result.
 */
final class ChunkFile {
  private static final FileFormat FORMAT = new FileFormat("standby-chunk", 1);

  private final ChunkVersion version;
  private final Path path;
  private final StandbyFileHeader header;
  private final long planesOffset;
  private final int planeBytes;
  private volatile boolean damaged;

  private ChunkFile(ChunkVersion version, Path path, StandbyFileHeader header) {
    this.version = version;
    this.path = path;
    this.header = header;
    planesOffset = (long) Integer.BYTES + header.getSerializedSize();
    planeBytes = StandbyChunks.getPlaneBytes(version.rowCount());
  }

  /** Stores {@code chunk} durably. */
  static ChunkFile writeFile(FileStore store, String name, ChunkVersion version, StandbyChunk chunk)
      throws IOException {
    int planeBytes = StandbyChunks.getPlaneBytes(version.rowCount());
    var builder = StandbyFileHeader.newBuilder().setChunk(chunk);
    ByteString planes = ByteString.EMPTY;
    for (StandbyShare.Builder share : builder.getChunkBuilder().getSharesBuilderList()) {
      if (share.hasPlanes()) {
        planes = share.getPlanes();
        share.clearPlanes();
      }
    }
    for (int offset = 0; offset < planes.size(); offset += planeBytes) {
      builder.addPlaneChecksums(
          computeChecksum(planes.substring(offset, offset + planeBytes).asReadOnlyByteBuffer()));
    }
    StandbyFileHeader header = builder.build();
    try (FileOutput output = store.create(FORMAT)) {
      output.write(Ints.toByteArray(header.getSerializedSize()));
      header.writeTo(output);
      planes.writeTo(output);
      output.commit(name);
    }
    return new ChunkFile(version, store.getPath(name), header);
  }

  /** Verifies the whole file and reads its header. */
  static ChunkFile openFile(FileStore store, String name, ChunkVersion version) throws IOException {
    try (MappedFile file = store.map(name, FORMAT)) {
      ByteBuffer payload = file.getPayload().asByteBuffer();
      byte[] header = new byte[payload.getInt()];
      payload.get(header);
      return new ChunkFile(version, store.getPath(name), StandbyFileHeader.parseFrom(header));
    }
  }

  ChunkVersion getVersion() {
    return version;
  }

  ByteString getChunkId() {
    return header.getChunk().getChunkId();
  }

  /** Returns whether a read has failed, after which the chunk must be fetched again. */
  boolean isDamaged() {
    return damaged;
  }

  /** Returns the shares that {@code operator} holds too. */
  StandbyChunk readCommonShares(StandbyLayout layout, String operator) throws IOException {
    var chunk = StandbyChunks.selectShares(header.getChunk(), layout, operator).toBuilder();
    for (StandbyShare.Builder share : chunk.getSharesBuilderList()) {
      if (!share.hasSeed()) {
        byte[] planes = new byte[header.getPlaneChecksumsCount() * planeBytes];
        try (FileChannel channel = openChannel()) {
          for (int plane = 0; plane < header.getPlaneChecksumsCount(); plane++) {
            readPlane(
                channel, plane, ByteBuffer.wrap(planes).slice(plane * planeBytes, planeBytes));
          }
        }
        share.setPlanes(UnsafeByteOperations.unsafeWrap(planes));
      }
    }
    return chunk.build();
  }

  /**
   * Writes the first {@code wordCount} words of the XOR of some shares of {@code planes[i]} to
   * {@code targets[i]}.
   */
  void expandShares(List<Integer> shareIndexes, int[] planes, int wordCount, long[][] targets)
      throws IOException {
    readShare(
        shareIndexes.getFirst(),
        planes,
        (bytes, i) -> ColumnSharing.readWords(bytes, targets[i], wordCount));
    long[] words = new long[wordCount];
    for (int shareIndex : shareIndexes.subList(1, shareIndexes.size())) {
      readShare(
          shareIndex,
          planes,
          (bytes, i) -> {
            ColumnSharing.readWords(bytes, words, wordCount);
            long[] target = targets[i];
            for (int word = 0; word < wordCount; word++) {
              target[word] ^= words[word];
            }
          });
    }
  }

  /** Passes one share of each {@code planes[i]} to {@code consumer}, with i. */
  private void readShare(int shareIndex, int[] planes, ObjIntConsumer<ByteBuffer> consumer)
      throws IOException {
    StandbyShare share =
        header.getChunk().getSharesList().stream()
            .filter(candidate -> candidate.getShareIndex() == shareIndex)
            .findAny()
            .orElseThrow();
    byte[] bytes = new byte[planeBytes];
    if (share.hasSeed()) {
      MaskStreams streams = new MaskStreams(share.getSeed().toByteArray());
      for (int i = 0; i < planes.length; i++) {
        streams.readStream(planes[i], bytes);
        consumer.accept(ByteBuffer.wrap(bytes), i);
      }
    } else {
      try (FileChannel channel = openChannel()) {
        for (int i = 0; i < planes.length; i++) {
          readPlane(channel, planes[i], ByteBuffer.wrap(bytes));
          consumer.accept(ByteBuffer.wrap(bytes), i);
        }
      }
    }
  }

  private FileChannel openChannel() throws IOException {
    try {
      return FileChannel.open(path, READ);
    } catch (IOException e) {
      damaged = true;
      throw e;
    }
  }

  private void readPlane(FileChannel channel, int plane, ByteBuffer target) throws IOException {
    try {
      long offset = planesOffset + (long) plane * planeBytes;
      while (target.hasRemaining()) {
        if (channel.read(target, offset + target.position()) < 0) {
          throw new IOException(path + " ends inside plane " + plane);
        }
      }
      if (computeChecksum(target.flip()) != header.getPlaneChecksums(plane)) {
        throw new IOException(path + " has a wrong checksum in plane " + plane);
      }
    } catch (IOException e) {
      damaged = true;
      throw e;
    }
  }

  private static int computeChecksum(ByteBuffer bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes);
    return (int) checksum.getValue();
  }
}
