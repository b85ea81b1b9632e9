package org.ruvale.tools;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.Supplier;
import org.ruvale.cli.CommandProvider;
import org.ruvale.verification.bench.BenchCommand;
import org.ruvale.verification.bench.CheckCommand;
import org.ruvale.verification.evaluation.EvaluateCommand;
import org.ruvale.verification.history.VerifyCommand;

/** The commands of the tools distribution. */
public final class ToolCommands implements CommandProvider {
  @Override
  public SequencedMap<String, Supplier<Object>> listCommands() {
    SequencedMap<String, Supplier<Object>> commands = new LinkedHashMap<>();
    commands.put("demo", () -> new DemoCommand());
    commands.put("generate", () -> new GenerateCommand());
    commands.put("evaluate", () -> new EvaluateCommand());
    commands.put("bench", () -> new BenchCommand());
    commands.put("check", () -> new CheckCommand());
    commands.put("verify", () -> new VerifyCommand());
    return commands;
  }
}
