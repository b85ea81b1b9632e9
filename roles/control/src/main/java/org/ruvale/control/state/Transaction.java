package org.ruvale.control.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import com.google.protobuf.StringValue;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.ruvale.wire.ControlUpdate;

/** The reads and buffered writes of one request. A refused command's writes are discarded. */
final class Transaction {
  private static final int RECENT_COMMAND_COUNT = 1 << 16;

  private final StateStore store;
  private final Map<String, Optional<byte[]>> writes = new HashMap<>();
  private final ControlUpdate.Builder update = ControlUpdate.newBuilder();

  Transaction(StateStore store) {
    this.store = store;
  }

  /** Formats {@code number} so that keys sort in numeric order. */
  static String formatAscending(long number) {
    return HexFormat.of().toHexDigits(number);
  }

  static String formatDescending(long number) {
    return formatAscending(~number);
  }

  static String formatDigest(ByteString digest) {
    return HexFormat.of().formatHex(digest.toByteArray());
  }

  <T> Optional<T> findMessage(String key, Parser<T> parser) {
    Optional<byte[]> written = writes.get(key);
    return (written != null ? written : Optional.ofNullable(store.getValue(key)))
        .map(value -> parseMessage(value, parser));
  }

  /** Returns all committed messages under {@code prefix}, without this transaction's writes. */
  <T> List<T> scanMessages(String prefix, Parser<T> parser) {
    return scanMessages(prefix, "", Integer.MAX_VALUE, parser);
  }

  <T> List<T> scanMessages(String prefix, String start, int limit, Parser<T> parser) {
    return store.scanValues(prefix, start, limit).stream()
        .map(value -> parseMessage(value, parser))
        .toList();
  }

  void putMessage(String key, MessageLite message) {
    writes.put(key, Optional.of(message.toByteArray()));
  }

  /**
   * Stores a message for at least 65,536 log entries, in the ring of slots under {@code
   * slotPrefix}, and deletes the slot's previous message.
   */
  void putRecentMessage(String slotPrefix, long logIndex, String key, MessageLite message) {
    String slotKey = slotPrefix + logIndex % RECENT_COMMAND_COUNT;
    findMessage(slotKey, StringValue.parser())
        .ifPresent(evicted -> deleteMessage(evicted.getValue()));
    putMessage(slotKey, StringValue.of(key));
    putMessage(key, message);
  }

  void deleteMessage(String key) {
    writes.put(key, Optional.empty());
  }

  /** Returns the changes for watchers, to which commands add. */
  ControlUpdate.Builder getUpdate() {
    return update;
  }

  void commitWrites() {
    store.writeValues(writes);
  }

  private static <T> T parseMessage(byte[] value, Parser<T> parser) {
    try {
      return parser.parseFrom(value);
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(e);
    }
  }
}
