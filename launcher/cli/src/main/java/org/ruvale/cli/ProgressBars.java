package org.ruvale.cli;

import me.tongfei.progressbar.DelegatingProgressBarConsumer;
import me.tongfei.progressbar.ProgressBarBuilder;
import me.tongfei.progressbar.ProgressBarStyle;

/** Progress bars on standard error. They are drawn only in a terminal. */
public final class ProgressBars {
  private static final int WIDTH = 79;

  private ProgressBars() {}

  @SuppressWarnings("SystemConsoleNull") // JDK 25 returns null again without a terminal.
  public static ProgressBarBuilder createBuilder(String taskName, long total) {
    boolean isTerminal = System.console() != null;
    return new ProgressBarBuilder()
        .setTaskName(taskName)
        .setInitialMax(total)
        .setStyle(ProgressBarStyle.ASCII)
        .setUpdateIntervalMillis(200)
        .setConsumer(
            new DelegatingProgressBarConsumer(
                line -> System.err.print(isTerminal ? "\r" + line : ""), WIDTH) {
              @Override
              public void close() {
                System.err.print(isTerminal ? "\n" : "");
              }
            });
  }
}
