package org.ruvale.verification.history;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.ruvale.verification.oracle.EpochLinks;

/**
 * Stores each epoch's links as the rows whose person differs from the previous epoch. An instance
 * either writes or reads, and takes the epochs in ascending order.
 */
final class LinkFiles {
  private static final int END_OF_SITE = -1;

  private final Path directory;
  private long[][] previous;

  LinkFiles(Path historyDirectory, int siteCount) throws IOException {
    directory = Files.createDirectories(historyDirectory.resolve("links"));
    previous = new long[siteCount][0];
  }

  void writeLinks(EpochLinks links) throws IOException {
    try (var output =
        new DataOutputStream(
            new BufferedOutputStream(
                new GZIPOutputStream(Files.newOutputStream(getFile(links.epoch())))))) {
      for (int site = 0; site < previous.length; site++) {
        long[] personIds = links.personIds()[site];
        output.writeInt(personIds.length);
        int nextRow = 0;
        for (int row = 0; row < personIds.length; row++) {
          if (row >= previous[site].length || previous[site][row] != personIds[row]) {
            output.writeInt(row - nextRow);
            output.writeLong(personIds[row]);
            nextRow = row + 1;
          }
        }
        output.writeInt(END_OF_SITE);
      }
    }
    previous = links.personIds();
  }

  EpochLinks readLinks(long epoch) throws IOException {
    long[][] personIds = new long[previous.length][];
    try (var input =
        new DataInputStream(
            new BufferedInputStream(new GZIPInputStream(Files.newInputStream(getFile(epoch)))))) {
      for (int site = 0; site < previous.length; site++) {
        personIds[site] = Arrays.copyOf(previous[site], input.readInt());
        int row = 0;
        for (int gap = input.readInt(); gap != END_OF_SITE; gap = input.readInt()) {
          row += gap;
          personIds[site][row++] = input.readLong();
        }
      }
    }
    previous = personIds;
    return new EpochLinks(epoch, personIds);
  }

  private Path getFile(long epoch) {
    return directory.resolve(epoch + ".bin.gz");
  }
}
