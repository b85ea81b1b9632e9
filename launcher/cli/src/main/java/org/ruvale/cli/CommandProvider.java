package org.ruvale.cli;

import java.util.SequencedMap;
import java.util.function.Supplier;

/** Further subcommands of {@code ruvale}, which {@link java.util.ServiceLoader} finds. */
public interface CommandProvider {
  /** Returns a factory of each picocli command, by its name. */
  SequencedMap<String, Supplier<Object>> listCommands();
}
