package org.ruvale.site.log;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.ruvale.site.SiteDirectory;
import org.ruvale.storage.CorruptFileException;
import org.ruvale.storage.FileFormat;
import org.ruvale.storage.FileStore;

/**
 * Copies of the site's state in control, stored in {@code segments/} so that a backup of that
 * directory suffices after a restore of control. Each numbered value has its own immutable file,
 * {@code PREFIX-NUMBER}, because an incremental backup may copy only new files.
 */
public final class BackupFiles {
  private static final FileFormat FORMAT = new FileFormat("site-backup", 1);

  private final FileStore store;

  /** Call it before any upload, since opening the directory deletes its temporary files. */
  public BackupFiles(SiteDirectory directory) throws IOException {
    // These small files may use the disk space that is reserved against uploads.
    store = FileStore.open(directory.getSegmentDirectory(), 0);
  }

  /** Stores {@code value} durably, unless an intact file has it. */
  public void storeValue(String prefix, long number, ByteString value) throws IOException {
    if (!readValue(prefix, number).equals(Optional.of(value))) {
      store.write(formatName(prefix, number), FORMAT, value.toByteArray());
    }
  }

  /** Returns nothing if the file is missing or corrupt. */
  Optional<ByteString> readValue(String prefix, long number) throws IOException {
    return readFile(formatName(prefix, number));
  }

  /** Stores {@code value}, and deletes the values of {@code prefix} with a lower number. */
  public void replaceValue(String prefix, long number, ByteString value) throws IOException {
    storeValue(prefix, number, value);
    for (String name : listNames(prefix)) {
      if (name.compareTo(formatName(prefix, number)) < 0) {
        store.delete(name);
      }
    }
  }

  /** Returns the intact values of {@code prefix}, from the highest number to the lowest. */
  public List<ByteString> readValues(String prefix) throws IOException {
    List<ByteString> values = new ArrayList<>();
    for (String name : listNames(prefix).reversed()) {
      readFile(name).ifPresent(values::add);
    }
    return values;
  }

  private List<String> listNames(String prefix) throws IOException {
    return store.listNames().stream().filter(name -> name.startsWith(prefix + "-")).toList();
  }

  private Optional<ByteString> readFile(String name) throws IOException {
    try {
      return Optional.of(ByteString.copyFrom(store.read(name, FORMAT)));
    } catch (NoSuchFileException | CorruptFileException e) {
      return Optional.empty();
    }
  }

  private static String formatName(String prefix, long number) {
    return "%s-%016d".formatted(prefix, number);
  }
}
