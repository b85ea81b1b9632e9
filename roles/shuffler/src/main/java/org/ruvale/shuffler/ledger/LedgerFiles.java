package org.ruvale.shuffler.ledger;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.ruvale.protocol.layout.LayoutFileSource;
import org.ruvale.protocol.wire.ShufflerLedgerFile;
import org.ruvale.shuffler.files.ShufflerFiles;

/** Stores a {@link RecordLedger} as a short list of immutable files. */
public final class LedgerFiles {
  private static final int FORMAT_VERSION = 1;
  private static final int MAX_FILE_SERIALS = 2 << 20;
  private static final int SERIAL_BYTES = 3 * Long.BYTES;

  private LedgerFiles() {}

  /**
   * Writes what {@code previousFiles} lack and returns the new list. The new file absorbs its
   * predecessors while they are of a similar size, so the list's length is logarithmic.
   */
  public static List<ShufflerLedgerFile> writeLedger(
      RecordLedger ledger, List<ShufflerLedgerFile> previousFiles, ShufflerFiles files)
      throws IOException {
    List<ShufflerLedgerFile> list = new ArrayList<>(previousFiles);
    long totalEntryCount = (long) ledger.getSerialCount() + ledger.getRemovalCount();
    while (!list.isEmpty()) {
      ShufflerLedgerFile beforeLast = getEnd(list.subList(0, list.size() - 1));
      long lastEnd = countEntries(list.getLast());
      if (lastEnd - countEntries(beforeLast) > 2 * (totalEntryCount - lastEnd)
          || ledger.getSerialCount() - beforeLast.getEndSerial() > MAX_FILE_SERIALS) {
        break;
      }
      list.removeLast();
    }
    while (countEntries(getEnd(list)) < totalEntryCount) {
      list.add(writeFile(ledger, getEnd(list), files));
    }
    return list;
  }

  public static RecordLedger readLedger(List<ShufflerLedgerFile> list, LayoutFileSource files)
      throws IOException {
    RecordLedger ledger = new RecordLedger();
    ledger.ensureCapacity(getEnd(list).getEndSerial());
    for (ShufflerLedgerFile file : list) {
      ByteBuffer buffer = ByteBuffer.wrap(files.readFile(file.getDigest()));
      int formatVersion = buffer.getInt();
      if (formatVersion != FORMAT_VERSION) {
        throw new IllegalStateException("Unsupported ledger format version " + formatVersion);
      }
      while (ledger.getSerialCount() < file.getEndSerial()) {
        ledger.appendRecord(RecordToken.readToken(buffer), buffer.getLong());
      }
      while (ledger.getRemovalCount() < file.getEndRemoval()) {
        ledger.appendRemoval(buffer.getInt());
      }
    }
    return ledger;
  }

  private static ShufflerLedgerFile writeFile(
      RecordLedger ledger, ShufflerLedgerFile previous, ShufflerFiles files) throws IOException {
    int serialCount = Math.min(MAX_FILE_SERIALS, ledger.getSerialCount() - previous.getEndSerial());
    int endSerial = previous.getEndSerial() + serialCount;
    int[] removals = ledger.getRemovals(previous.getEndRemoval(), ledger.getRemovalCount());
    ByteBuffer buffer =
        ByteBuffer.allocate(serialCount * SERIAL_BYTES + (removals.length + 1) * Integer.BYTES);
    buffer.putInt(FORMAT_VERSION);
    for (int serial = previous.getEndSerial(); serial < endSerial; serial++) {
      ledger.getToken(serial).writeTo(buffer);
      buffer.putLong(ledger.getRowId(serial));
    }
    for (int serial : removals) {
      buffer.putInt(serial);
    }
    return ShufflerLedgerFile.newBuilder()
        .setDigest(files.writeFile(buffer.array()))
        .setEndSerial(endSerial)
        .setEndRemoval(ledger.getRemovalCount())
        .build();
  }

  private static ShufflerLedgerFile getEnd(List<ShufflerLedgerFile> list) {
    return list.isEmpty() ? ShufflerLedgerFile.getDefaultInstance() : list.getLast();
  }

  private static long countEntries(ShufflerLedgerFile file) {
    return (long) file.getEndSerial() + file.getEndRemoval();
  }
}
