package org.ruvale.node;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import java.io.File;
import java.time.Duration;
import org.slf4j.LoggerFactory;

/**
 * Crash points for fault tests. A process started with {@code -Druvale.failpoint=NAME} halts,
 * without shutdown hooks, when it reaches {@code hit(NAME)}. Of the processes started with {@code
 * -Druvale.failpoint_directory=DIR}, the first that reaches {@code hit(NAME)} while {@code
 * DIR/NAME} exists deletes that file and halts.
 */
public final class Failpoints {
  public static final String PROPERTY = "ruvale.failpoint";
  public static final String DIRECTORY_PROPERTY = "ruvale.failpoint_directory";
  public static final int EXIT_STATUS = 86;
  private static final String ARMED_NAME = System.getProperty(PROPERTY, "");
  private static final String DIRECTORY = System.getProperty(DIRECTORY_PROPERTY, "");

  private Failpoints() {}

  public static void hit(String name) {
    if (isArmed(name)) {
      LoggerFactory.getLogger(Failpoints.class).warn("halting at failpoint {}", name);
      Runtime.getRuntime().halt(EXIT_STATUS);
    }
  }

  /** Like {@link #hit}, but sleeps for two seconds instead of halting. */
  public static void delayThread(String name) {
    if (isArmed(name)) {
      Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(2));
    }
  }

  /** Blocks while {@code DIR/name} exists. */
  public static void blockThread(String name) throws InterruptedException {
    while (!DIRECTORY.isEmpty() && new File(DIRECTORY, name).exists()) {
      Thread.sleep(Duration.ofMillis(50));
    }
  }

  /** Like {@link #hit}, but inverts the first of {@code words} instead of halting. */
  public static void corruptWord(String name, long[] words) {
    if (words.length > 0 && isArmed(name)) {
      words[0] = ~words[0];
    }
  }

  /** Like {@link #corruptWord}, but inverts only the lowest bit. */
  public static void corruptBit(String name, long[] words) {
    if (words.length > 0 && isArmed(name)) {
      words[0] ^= 1;
    }
  }

  /** Like {@link #hit}, but returns {@code bytes} without the first one instead of halting. */
  public static ByteString corruptBytes(String name, ByteString bytes) {
    return !bytes.isEmpty() && isArmed(name) ? bytes.substring(1) : bytes;
  }

  private static boolean isArmed(String name) {
    return ARMED_NAME.equals(name) || (!DIRECTORY.isEmpty() && new File(DIRECTORY, name).delete());
  }
}
