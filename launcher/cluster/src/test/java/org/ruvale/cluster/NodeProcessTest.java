package org.ruvale.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableMultiset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.ruvale.cluster.provision.NodeDirectory;
import org.ruvale.config.NodeDescriptor;
import org.ruvale.config.Role;

class NodeProcessTest {
  @Test
  @Timeout(60)
  void findsProcessDuringEachExecOfItsCommandPrefix(@TempDir Path directory) throws Exception {
    var node =
        new NodeProcess(
            new NodeDescriptor("gateway-1", Role.GATEWAY, "gateway", "127.0.0.1", 1),
            new NodeDirectory(directory),
            new Machine(8L << 30, 2, ImmutableMultiset.of(Role.GATEWAY)));
    List<String> commandPrefix = new ArrayList<>(Collections.nCopies(100, "env"));
    commandPrefix.addAll(List.of("sh", "-c", "echo started; while sleep 0.1; do :; done"));

    node.start(commandPrefix, List.of());
    try {
      while (Files.size(node.getLogFile()) == 0) {
        assertThat(node.findProcess()).isPresent();
      }
    } finally {
      node.kill();
    }

    assertThat(Files.readString(node.getLogFile())).isEqualTo("started\n");
    assertThat(node.findProcess()).isEmpty();
  }
}
