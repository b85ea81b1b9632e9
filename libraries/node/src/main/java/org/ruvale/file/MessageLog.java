package org.ruvale.file;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.hash.Hashing;
import com.google.errorprone.annotations.MustBeClosed;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.InstantSource;
import java.time.LocalDate;
import java.util.Base64;
import java.util.Optional;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A {@link DailyLog} of protobuf messages. A line is the message's CRC-32C, a space and its Base64.
 */
public final class MessageLog<T extends MessageLite> implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(MessageLog.class);

  private final Path directory;
  private final DailyLog lines;
  private final Parser<T> parser;

  public MessageLog(Path directory, Parser<T> parser, InstantSource clock) {
    this.directory = directory;
    this.parser = parser;
    lines = new DailyLog(directory, ".v1", clock);
  }

  public void appendMessage(T message) throws IOException {
    lines.appendLine(formatLine(message.toByteArray()));
  }

  /** Makes all earlier messages durable. */
  public void syncMessages() throws IOException {
    lines.syncLines();
  }

  /** Returns the messages that pass their checksum, oldest first. Close the stream. */
  @MustBeClosed
  public Stream<T> readMessages() throws IOException {
    return readMessagesAndGaps().flatMap(Optional::stream);
  }

  /** Like {@link #readMessages}, but with an empty value for each line that fails its checksum. */
  @MustBeClosed
  public Stream<Optional<T>> readMessagesAndGaps() throws IOException {
    return lines.readLines(LocalDate.EPOCH).map(this::parseLine);
  }

  @Override
  public void close() throws IOException {
    lines.close();
  }

  private Optional<T> parseLine(String line) {
    try {
      byte[] bytes = Base64.getDecoder().decode(line.substring(line.indexOf(' ') + 1));
      checkArgument(formatLine(bytes).equals(line), "checksum mismatch");
      return Optional.of(parser.parseFrom(bytes));
    } catch (IllegalArgumentException | InvalidProtocolBufferException e) {
      LOG.warn("Skipping an incomplete or damaged line in {}: {}", directory, e.getMessage());
      return Optional.empty();
    }
  }

  private static String formatLine(byte[] message) {
    return Hashing.crc32c().hashBytes(message) + " " + Base64.getEncoder().encodeToString(message);
  }
}
