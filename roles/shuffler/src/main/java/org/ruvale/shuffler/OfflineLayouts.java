package org.ruvale.shuffler;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.ruvale.controlclient.NetworkState;
import org.ruvale.layout.Layout;
import org.ruvale.layout.LayoutReader;
import org.ruvale.shuffler.epoch.LinkageRegisters;
import org.ruvale.shuffler.files.ShufflerFiles;
import org.ruvale.shuffler.ledger.LedgerFile;
import org.ruvale.storage.FileStore;
import org.ruvale.wire.ControlEpoch;
import org.ruvale.wire.ShufflerLedgerFile;

/** Reads layouts from the data directories of shufflers, which may be running. For evaluation. */
public final class OfflineLayouts {
  private OfflineLayouts() {}

  /**
   * Reads the layout of a retained epoch, each file from the first directory with a valid copy.
   *
   * @param epoch as control returns it to a shuffler or an aggregator
   */
  public static Layout readLayout(List<Path> dataDirectories, ControlEpoch epoch)
      throws IOException {
    return new LayoutReader(digest -> readFile(dataDirectories, digest)).readLayout(epoch);
  }

  /**
   * Returns the {@linkplain org.ruvale.layout.RowIds row id} of each serial that the linkers store.
   *
   * @param state control's state as a shuffler sees it
   */
  public static long[] readRowIdsBySerial(List<Path> dataDirectories, NetworkState state)
      throws IOException {
    LongArrayList rowIds = new LongArrayList();
    for (ShufflerLedgerFile entry :
        LinkageRegisters.parseState(state).getGeneration().getLedgerFilesList()) {
      LedgerFile file = new LedgerFile(readFile(dataDirectories, entry.getDigest()));
      for (int index = 0; rowIds.size() < entry.getEndSerial(); index++) {
        rowIds.add(file.getRowId(index));
      }
    }
    return rowIds.toLongArray();
  }

  private static byte[] readFile(List<Path> dataDirectories, ByteString digest) throws IOException {
    String fileName = ShufflerFiles.getFileName(digest);
    IOException failure =
        new IOException("No valid copy of " + fileName + " in " + dataDirectories);
    for (Path dataDirectory : dataDirectories) {
      try {
        return FileStore.openReadOnly(dataDirectory.resolve(ShufflerFiles.DIRECTORY_NAME))
            .read(fileName, ShufflerFiles.FORMAT);
      } catch (IOException e) {
        failure.addSuppressed(e);
      }
    }
    throw failure;
  }
}
