package org.ruvale.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Scanner;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import org.ruvale.protocol.config.ConfigException;

/**
 * Finds free loopback ports below the kernel's ephemeral range, in port groups. The process keeps
 * one guard port open for each of its port groups, so that no other one takes them before they are
 * bound.
 */
public final class PortAllocator {
  private static final int MIN_PORT = 10_000;
  private static final int PORT_GROUP_SIZE = 128;
  private static final int MAX_ATTEMPTS = 200;
  private static final Path EPHEMERAL_RANGE_FILE =
      Path.of("/proc/sys/net/ipv4/ip_local_port_range");
  private static final List<ServerSocket> GUARDS = new ArrayList<>();

  private PortAllocator() {}

  /** Returns the first of {@code portCount} consecutive free ports. */
  public static synchronized int allocateRange(int portCount) {
    int portGroupCount = Math.ceilDiv(portCount, PORT_GROUP_SIZE);
    try {
      int lastFirstPortGroup = (readPortLimit() - MIN_PORT) / PORT_GROUP_SIZE - portGroupCount;
      for (int attempt = 0; attempt < MAX_ATTEMPTS && lastFirstPortGroup >= 0; attempt++) {
        int firstPortGroup = ThreadLocalRandom.current().nextInt(lastFirstPortGroup + 1);
        int firstPort = MIN_PORT + firstPortGroup * PORT_GROUP_SIZE;
        List<ServerSocket> guards =
            bindPorts(MIN_PORT - firstPortGroup - portGroupCount, portGroupCount);
        List<ServerSocket> probes =
            guards.size() == portGroupCount ? bindPorts(firstPort, portCount) : List.of();
        closeSockets(probes);
        if (probes.size() == portCount) {
          GUARDS.addAll(guards);
          return firstPort;
        }
        closeSockets(guards);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    throw new ConfigException("no " + portCount + " consecutive ports are free on loopback");
  }

  private static int readPortLimit() throws IOException {
    if (Files.notExists(EPHEMERAL_RANGE_FILE)) {
      return 32_768;
    }
    try (Scanner range = new Scanner(Files.newBufferedReader(EPHEMERAL_RANGE_FILE))) {
      return Math.clamp(range.nextInt(), 16_384, 32_768);
    }
  }

  /** Returns sockets for those of the ports that are free. */
  private static List<ServerSocket> bindPorts(int firstPort, int portCount) {
    return IntStream.range(firstPort, firstPort + portCount)
        .mapToObj(PortAllocator::bindPort)
        .flatMap(Optional::stream)
        .toList();
  }

  private static Optional<ServerSocket> bindPort(int port) {
    try {
      return Optional.of(new ServerSocket(port, 1, InetAddress.getLoopbackAddress()));
    } catch (IOException e) {
      return Optional.empty();
    }
  }

  private static void closeSockets(List<ServerSocket> sockets) throws IOException {
    for (ServerSocket socket : sockets) {
      socket.close();
    }
  }
}
