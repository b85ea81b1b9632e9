package org.ruvale.control.raft;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.apache.ratis.server.RaftServerConfigKeys.Log.CorruptionPolicy;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLogFormat;
import org.apache.ratis.util.SizeInBytes;

/**
 * A power loss during a flush leaves some sectors of the open segment with their preallocated
 * zeros. Ratis reports that as corruption, although no entry from there on was acknowledged.
 */
final class TornSegments {
  private static final int SECTOR_BYTES = 512;
  private static final int CHECKSUM_BYTES = 4;

  private TornSegments() {}

  /** Truncates {@code file} if it is an open segment whose first invalid entry is torn. */
  @SuppressWarnings("NullAway") // Ratis's metrics are optional.
  static void truncateIfTorn(Path file) throws IOException {
    LogSegmentPath segment = LogSegmentPath.matchLogSegment(file);
    if (segment == null || !file.getFileName().toString().startsWith("log_inprogress_")) {
      return;
    }
    AtomicInteger validBytes = new AtomicInteger(SegmentedRaftLogFormat.getHeaderLength());
    LogSegment.readSegmentFile(
        file.toFile(),
        segment.getStartEnd(),
        SizeInBytes.valueOf(2L * RaftOptions.MAX_ENTRY_BYTES),
        CorruptionPolicy.WARN_AND_RETURN,
        null,
        entry -> validBytes.addAndGet(computeRecordBytes(entry.getSerializedSize())));
    if (isTorn(Files.readAllBytes(file), validBytes.get())) {
      try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
        channel.truncate(validBytes.get()).force(true);
      }
    }
  }

  /** Returns whether the record at {@code offset} reaches into an unwritten sector. */
  private static boolean isTorn(byte[] content, int offset) {
    if (offset >= content.length) {
      return false;
    }
    int end = Math.min(content.length, (offset / SECTOR_BYTES + 1) * SECTOR_BYTES);
    if (isZero(content, offset, end)) {
      return true;
    }
    int entryBytes;
    try {
      entryBytes =
          CodedInputStream.newInstance(content, offset, content.length - offset).readRawVarint32();
    } catch (IOException e) {
      return false;
    }
    long recordEnd = Math.min(content.length, (long) offset + computeRecordBytes(entryBytes));
    for (int start = end; start < recordEnd; start += SECTOR_BYTES) {
      if (isZero(content, start, Math.min(content.length, start + SECTOR_BYTES))) {
        return true;
      }
    }
    return false;
  }

  private static boolean isZero(byte[] content, int start, int end) {
    return IntStream.range(start, end).allMatch(index -> content[index] == 0);
  }

  private static int computeRecordBytes(int entryBytes) {
    return CodedOutputStream.computeUInt32SizeNoTag(entryBytes) + entryBytes + CHECKSUM_BYTES;
  }
}
