package org.ruvale.verification;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The reachable objects of another JVM on this machine. */
public record ClassHistogram(long totalBytes, Map<String, Long> instanceCountsByClass) {
  private static final Pattern ROW = Pattern.compile("(?m)^ *\\d+: +(\\d+) +(\\d+) +(\\S+)");

  /** The collector's padding of partly used regions. */
  private static final String FILLER_PREFIX = "[Ljdk.internal.vm.Filler";

  /** Runs the JDK's {@code jcmd}, which pauses {@code process} for a full garbage collection. */
  public static ClassHistogram captureHistogram(ProcessHandle process)
      throws IOException, InterruptedException {
    Process jcmd =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "jcmd").toString(),
                Long.toString(process.pid()),
                "GC.class_histogram")
            .redirectErrorStream(true)
            .start();
    String output = new String(jcmd.getInputStream().readAllBytes(), UTF_8);
    long totalBytes = 0;
    Map<String, Long> instanceCounts = new HashMap<>();
    for (Matcher row = ROW.matcher(output); row.find(); ) {
      if (!row.group(3).startsWith(FILLER_PREFIX)) {
        instanceCounts.merge(row.group(3), Long.parseLong(row.group(1)), Long::sum);
        totalBytes += Long.parseLong(row.group(2));
      }
    }
    if (jcmd.waitFor() != 0 || totalBytes == 0) {
      throw new IOException("jcmd gave no histogram of process " + process.pid() + ": " + output);
    }
    return new ClassHistogram(totalBytes, instanceCounts);
  }

  public long countInstances(Class<?> type) {
    return instanceCountsByClass.getOrDefault(type.getName(), 0L);
  }
}
