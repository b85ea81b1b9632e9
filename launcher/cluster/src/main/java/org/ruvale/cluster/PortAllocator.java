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
 * Finds free loopback ports below the kernel's ephemeral range, in blocks. The process keeps one
 * guard port open for each of its blocks, so that no other one takes them before they are bound.
 */
public final class PortAllocator {
  private static final int MIN_PORT = 10_000;
  private static final int BLOCK_SIZE = 128;
  private static final int MAX_ATTEMPTS = 200;
  private static final Path EPHEMERAL_RANGE_FILE =
      Path.of("/proc/sys/net/ipv4/ip_local_port_range");
  private static final List<ServerSocket> GUARDS = new ArrayList<>();

  private PortAllocator() {}

  /** Returns the first of {@code portCount} consecutive free ports. */
  public static synchronized int allocateRange(int portCount) {
    int blockCount = Math.ceilDiv(portCount, BLOCK_SIZE);
    try {
      int lastFirstBlock = (readPortLimit() - MIN_PORT) / BLOCK_SIZE - blockCount;
      for (int attempt = 0; attempt < MAX_ATTEMPTS && lastFirstBlock >= 0; attempt++) {
        int firstBlock = ThreadLocalRandom.current().nextInt(lastFirstBlock + 1);
        int firstPort = MIN_PORT + firstBlock * BLOCK_SIZE;
        List<ServerSocket> guards = bindPorts(MIN_PORT - firstBlock - blockCount, blockCount);
        List<ServerSocket> probes =
            guards.size() == blockCount ? bindPorts(firstPort, portCount) : List.of();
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
