package org.ruvale.cli;

import java.io.IOException;
import java.nio.file.Path;
import org.ruvale.aggregator.AggregatorNode;
import org.ruvale.cluster.JvmOptions;
import org.ruvale.config.ConfigException;
import org.ruvale.control.ControlNode;
import org.ruvale.gateway.GatewayNode;
import org.ruvale.linker.LinkerNode;
import org.ruvale.node.Loops;
import org.ruvale.node.Node;
import org.ruvale.node.NodeContext;
import org.ruvale.node.RoleServer;
import org.ruvale.shuffler.ShufflerNode;
import org.ruvale.site.SiteNode;
import org.slf4j.LoggerFactory;
import org.slf4j.bridge.SLF4JBridgeHandler;

/** The entry point of a node process. Nodes are crash-only: a signal ends them without cleanup. */
public final class NodeMain {
  private NodeMain() {}

  private interface Step {
    void runStep() throws IOException;
  }

  /** Runs the node that the configuration file {@code arguments[0]} describes. */
  public static void main(String[] arguments) {
    exitOnFailure(() -> runNode(Path.of(arguments[0])));
  }

  /** Prints the node's JVM options, one on each line, with which the launcher then starts it. */
  static void printJvmOptions(Path configFile) {
    exitOnFailure(() -> JvmOptions.prepareOptions(configFile).forEach(System.out::println));
  }

  private static void runNode(Path configFile) throws IOException {
    JvmOptions.checkRunningJvm();
    // gRPC logs through java.util.logging.
    SLF4JBridgeHandler.removeHandlersForRootLogger();
    SLF4JBridgeHandler.install();
    var log = LoggerFactory.getLogger(NodeMain.class);
    Thread.setDefaultUncaughtExceptionHandler((thread, e) -> {
      log.error("uncaught exception in {}", thread.getName(), e);
      if (e instanceof Loops.LoopFailedException) {
        System.exit(1);
      }
    });
    try (Node node = new Node(configFile, NodeMain::createRole, RoleSettings::checkSettings)) {
      log.info("started {}", node.getContext().self());
      log.error("cannot run: {}", node.getContext().awaitFatalError().getMessage());
      System.exit(1);
    }
  }

  private static void exitOnFailure(Step step) {
    System.setProperty("logback.configurationFile", "logback-node.xml");
    try {
      step.runStep();
      return;
    } catch (ConfigException e) {
      LoggerFactory.getLogger(NodeMain.class).error("cannot start: {}", e.getMessage());
    } catch (IOException | RuntimeException e) {
      LoggerFactory.getLogger(NodeMain.class).error("cannot start: {}", e.getMessage(), e);
    }
    System.exit(1);
  }

  private static RoleServer createRole(NodeContext context) {
    return switch (context.self().role()) {
      case SITE -> new SiteNode(context);
      case SHUFFLER -> new ShufflerNode(context);
      case LINKER -> new LinkerNode(context);
      case AGGREGATOR -> new AggregatorNode(context);
      case CONTROL -> new ControlNode(context);
      case GATEWAY -> new GatewayNode(context);
      case ADMIN -> throw new ConfigException("admin is not a node role");
    };
  }
}
