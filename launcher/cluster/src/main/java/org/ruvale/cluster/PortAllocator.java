package org.ruvale.cluster;

import com.google.common.collect.Iterables;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Scanner;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.ruvale.config.ConfigException;

/**
 * Finds free loopback ports below the kernel's ephemeral range, in port groups. The process keeps
 * one guard port open for each of its port groups, so that no other one takes them before they are
 * bound.
 */
public final class PortAllocator {
  /** Has a symbolic link from each reserved port group to its cluster's directory. */
  static final Path RESERVATION_DIRECTORY =
      Path.of(
          System.getProperty("java.io.tmpdir"), "ruvale-ports-" + System.getProperty("user.name"));

  private static final int MIN_PORT = 10_000;
  private static final int PORT_GROUP_SIZE = 128;
  private static final Path EPHEMERAL_RANGE_FILE =
      Path.of("/proc/sys/net/ipv4/ip_local_port_range");
  private static final List<ServerSocket> GUARDS = new ArrayList<>();

  private PortAllocator() {}

  /** Returns the first of {@code portCount} consecutive free ports. */
  public static int allocateRange(int portCount) {
    return allocateRange(portCount, RESERVATION_DIRECTORY);
  }

  /**
   * Allocates ports for the cluster in {@code clusterDirectory}. While that directory exists, later
   * allocations prefer other ports, also before the cluster starts and after it stops.
   */
  static int reserveRange(int portCount, Path reservationDirectory, Path clusterDirectory)
      throws IOException {
    int firstPort = allocateRange(portCount, reservationDirectory);
    Files.createDirectories(reservationDirectory);
    for (int port = firstPort; port < firstPort + portCount; port += PORT_GROUP_SIZE) {
      Path link = getReservationLink(reservationDirectory, (port - MIN_PORT) / PORT_GROUP_SIZE);
      Files.deleteIfExists(link);
      Files.createSymbolicLink(link, clusterDirectory.toAbsolutePath());
    }
    return firstPort;
  }

  private static synchronized int allocateRange(int portCount, Path reservationDirectory) {
    int portGroupCount = Math.ceilDiv(portCount, PORT_GROUP_SIZE);
    try {
      int lastFirstPortGroup = (readPortLimit() - MIN_PORT) / PORT_GROUP_SIZE - portGroupCount;
      List<Integer> candidates =
          new ArrayList<>(IntStream.rangeClosed(0, lastFirstPortGroup).boxed().toList());
      Collections.shuffle(candidates);
      Map<Boolean, List<Integer>> candidatesByReserved =
          candidates.stream()
              .collect(
                  Collectors.partitioningBy(
                      first -> isReserved(reservationDirectory, first, portGroupCount)));
      for (int firstPortGroup :
          Iterables.concat(
              candidatesByReserved.getOrDefault(false, List.of()),
              candidatesByReserved.getOrDefault(true, List.of()))) {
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

  private static boolean isReserved(
      Path reservationDirectory, int firstPortGroup, int portGroupCount) {
    return IntStream.range(firstPortGroup, firstPortGroup + portGroupCount)
        .anyMatch(group -> Files.exists(getReservationLink(reservationDirectory, group)));
  }

  private static Path getReservationLink(Path reservationDirectory, int portGroup) {
    return reservationDirectory.resolve(Integer.toString(portGroup));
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
