package org.ruvale.trace;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import java.io.FileInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Predicate;

/**
 * A machine's cumulative counters, from Linux's {@code /proc}. Other systems have zeros. Ticks are
 * summed over the cores.
 *
 * @param machineId the same for all nodes on one running kernel
 * @param kernelTicks system calls and interrupts: mostly sockets, page faults and files
 * @param diskWaitTicks idle while a thread waits for a disk
 * @param stolenTicks withheld by a virtual machine's host
 * @param sentBytes on all interfaces, with loopback
 */
public record KernelCounters(
    String machineId,
    int coreCount,
    long userTicks,
    long kernelTicks,
    long diskWaitTicks,
    long stolenTicks,
    long idleTicks,
    long sentBytes,
    long diskReadBytes,
    long diskWrittenBytes) {
  /** Three numbers of at most 20 digits, with their separators. */
  private static final int MAX_SCHEDSTAT_BYTES = 63;

  private static final Splitter FIELDS =
      Splitter.on(CharMatcher.anyOf(" :")).omitEmptyStrings().trimResults();

  /** The fields are numbered as in proc(5). */
  static KernelCounters readCounters() {
    List<String> statistics = readLines("/proc/stat");
    List<String> paging = readLines("/proc/vmstat");
    Predicate<String> isTotal = line -> line.startsWith("cpu ");
    return new KernelCounters(
        Integer.toHexString(readLines("/proc/sys/kernel/random/boot_id").hashCode()),
        (int) statistics.stream().filter(line -> line.matches("cpu\\d.*")).count(),
        sumFields(statistics, isTotal, 1, 2),
        sumFields(statistics, isTotal, 3, 6, 7),
        sumFields(statistics, isTotal, 5),
        sumFields(statistics, isTotal, 8),
        sumFields(statistics, isTotal, 4),
        sumFields(readLines("/proc/net/dev"), line -> line.contains(":"), 9),
        1024 * sumFields(paging, line -> line.startsWith("pgpgin "), 1),
        1024 * sumFields(paging, line -> line.startsWith("pgpgout "), 1));
  }

  /** Returns how long the calling thread has been runnable without a core. */
  static long readThreadRunQueueNanos() {
    // Each lane reads it twice, and a buffered reader would cost more than the system calls.
    try (var input = new FileInputStream("/proc/thread-self/schedstat")) {
      byte[] bytes = new byte[MAX_SCHEDSTAT_BYTES];
      String line = new String(bytes, 0, input.read(bytes), US_ASCII);
      return Long.parseLong(line, line.indexOf(' ') + 1, line.lastIndexOf(' '), 10);
    } catch (IOException e) {
      return 0;
    }
  }

  private static long sumFields(List<String> lines, Predicate<String> filter, int... indexes) {
    long sum = 0;
    for (String line : lines) {
      if (filter.test(line)) {
        List<String> fields = FIELDS.splitToList(line);
        for (int index : indexes) {
          sum += Long.parseLong(fields.get(index));
        }
      }
    }
    return sum;
  }

  private static List<String> readLines(String file) {
    try {
      return Files.readAllLines(Path.of(file));
    } catch (IOException e) {
      return List.of();
    }
  }
}
