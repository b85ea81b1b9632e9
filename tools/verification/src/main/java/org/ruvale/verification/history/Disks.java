package org.ruvale.verification.history;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.StringJoiner;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Copies, replaces and damages the data directories of nodes that are not running. */
final class Disks {
  private Disks() {}

  /** Lists the regular files at or below {@code root}, which need not exist, in order of path. */
  static List<Path> listFiles(Path root) throws IOException {
    if (Files.notExists(root)) {
      return List.of();
    }
    try (Stream<Path> paths = Files.walk(root)) {
      return paths.filter(Files::isRegularFile).sorted().toList();
    }
  }

  static void deleteDirectory(Path directory) throws IOException {
    if (Files.exists(directory)) {
      MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }

  /** Replaces {@code target} with a copy of {@code source}. */
  static void copyDirectory(Path source, Path target) throws IOException {
    deleteDirectory(target);
    Files.createDirectories(target.getParent());
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Files.copy(path, target.resolve(source.relativize(path)));
      }
    }
  }

  /** Truncates some files, or inverts one of their bytes, and returns what it did. */
  static String corruptFiles(Path directory, RandomGenerator random) throws IOException {
    List<Path> files = new ArrayList<>(listFiles(directory));
    files.removeIf(file -> file.toFile().length() == 0);
    Collections.shuffle(files, random);
    StringJoiner description = new StringJoiner(", ");
    for (Path path : files.subList(0, Math.min(files.size(), random.nextInt(1, 4)))) {
      try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
        // The tail of a preallocated file is unused, so low offsets are more likely.
        long offset = (long) (file.length() * Math.pow(random.nextDouble(), 4));
        boolean truncate = random.nextInt(3) == 0;
        if (truncate) {
          file.setLength(offset);
        } else {
          file.seek(offset);
          int value = file.read();
          file.seek(offset);
          file.write(~value);
        }
        description.add(
            "%s %s at %d"
                .formatted(
                    truncate ? "truncated" : "inverted", directory.relativize(path), offset));
      }
    }
    return description.toString();
  }
}
