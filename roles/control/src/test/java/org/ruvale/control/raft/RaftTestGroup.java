package org.ruvale.control.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.net.HostAndPort;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.apache.ratis.protocol.RaftPeer;
import org.ruvale.control.ControlSettings;
import org.ruvale.control.state.ControlState;
import org.ruvale.control.state.Directories;
import org.ruvale.wire.ControlLogEntry;
import org.ruvale.wire.ControlPeerPollReport;
import org.ruvale.wire.ControlPeerPollRequest;
import org.ruvale.wire.ControlRegister;
import org.ruvale.wire.ControlRequest;
import org.ruvale.wire.ControlSnapshot;
import org.ruvale.wire.ControlSnapshotRead;
import org.ruvale.wire.ControlWriteRegisters;

/** Members in this process, on loopback ports and real directories. */
final class RaftTestGroup implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  /**
   * Parallel tests must not share a port that is not bound yet; PortAllocator starts above 9,800.
   */
  private static final AtomicInteger NEXT_PORT =
      new AtomicInteger(ThreadLocalRandom.current().nextInt(5000, 9000));

  private record Running(RaftMember member, ControlState state) {}

  final List<RaftPeer> peers = new CopyOnWriteArrayList<>();
  ControlSettings settings = new ControlSettings(200, 300, 10_000, 1 << 20, 60, 10, 90);

  /** Makes every member trust its own disk, which is how Ratis behaves by itself. */
  boolean trustsDisks;

  volatile boolean dropsPeerPolls;

  private final Path directory;
  private final Map<String, Running> running = new ConcurrentHashMap<>();

  RaftTestGroup(Path directory) {
    this.directory = directory;
  }

  /** Adds members on free ports below the range that the kernel assigns to connections. */
  void addPeers(String... names) {
    for (String name : names) {
      peers.add(RaftPeer.newBuilder().setId(name).setAddress("127.0.0.1:" + findPort()).build());
    }
  }

  void startMembers(String... names) {
    for (String name : names) {
      String address =
          peers.stream()
              .filter(peer -> peer.getId().toString().equals(name))
              .findFirst()
              .orElseThrow()
              .getAddress();
      RaftOptions options =
          new RaftOptions(
              name,
              () -> List.copyOf(peers),
              new InetSocketAddress(
                  InetAddress.getLoopbackAddress(), HostAndPort.fromString(address).getPort()),
              getDisk(name),
              null,
              new AcceptedPeers(_ -> false),
              settings);
      ControlState state = new ControlState(getDisk(name).resolve("working"), () -> {});
      RaftMember member =
          new RaftMember(
              options,
              state,
              (peer, request) -> requestReport(name, peer, request),
              this::createSnapshotSource);
      running.put(name, new Running(member, state));
      member.start();
    }
  }

  void stopMembers(String... names) {
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      Stream.of(names)
          .map(running::remove)
          .forEach(stopped -> executor.execute(stopped.member()::close));
    }
  }

  RaftMember getMember(String name) {
    return running.get(name).member();
  }

  ControlState getState(String name) {
    return running.get(name).state();
  }

  Path getDisk(String name) {
    return directory.resolve(name);
  }

  void copyDisk(String source, String target) throws IOException {
    Directories.deleteRecursively(getDisk(target));
    try (Stream<Path> files = Files.walk(getDisk(source))) {
      for (Path file : files.toList()) {
        Files.copy(file, getDisk(target).resolve(getDisk(source).relativize(file)));
      }
    }
  }

  Optional<String> findLeader() {
    return running.keySet().stream().filter(name -> getMember(name).isLeader()).findFirst();
  }

  void waitUntilReady() {
    waitUntil(
        "all members are ready",
        () -> running.values().stream().allMatch(current -> current.member().isReady()));
  }

  /** Commits a register named after {@code key}, and returns once it is acknowledged. */
  void commitKey(String key) {
    ControlRegister write =
        ControlRegister.newBuilder()
            .setKey(key)
            .setValue(ByteString.copyFromUtf8(key.repeat(50)))
            .build();
    commitRequest(
        key,
        ControlRequest.newBuilder()
            .setWriteRegisters(ControlWriteRegisters.newBuilder().addWrites(write)));
  }

  /** Commits {@code request} with {@code key} as its id, and returns once it is acknowledged. */
  void commitRequest(String key, ControlRequest.Builder request) {
    ControlLogEntry entry =
        ControlLogEntry.newBuilder()
            .setFormatVersion(ControlState.FORMAT_VERSION)
            .setRequest(request.setRequestId(ByteString.copyFromUtf8(key)))
            .build();
    waitUntil(
        key + " is committed",
        () ->
            findLeader()
                .map(leader ->
                    getMember(leader)
                        .submitCommand(entry)
                        .orTimeout(2, TimeUnit.SECONDS)
                        .handle((response, _) -> response != null && !response.hasError())
                        .join())
                .orElse(false));
  }

  /** Commits {@code lastKey}, and returns the keys of {@code name} once it has applied that. */
  Set<String> readKeysAfter(String lastKey, String name) {
    commitKey(lastKey);
    ControlState state = running.get(name).state();
    waitUntil(
        name + " has " + lastKey, () -> state.getView().network().registers().containsKey(lastKey));
    return state.getView().network().registers().keySet();
  }

  /** Fails if a member leads or is ready within several grace periods and election timeouts. */
  void assertNoProgress() throws InterruptedException {
    for (int check = 0; check < 40; check++) {
      assertThat(running.values())
          .noneMatch(current -> current.member().isLeader() || current.member().isReady());
      Thread.sleep(50);
    }
  }

  static void waitUntil(String description, BooleanSupplier condition) {
    long deadline = System.nanoTime() + TIMEOUT.toNanos();
    while (!condition.getAsBoolean()) {
      assertThat(System.nanoTime() - deadline).as("timeout until " + description).isNegative();
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(10));
    }
  }

  @Override
  public void close() {
    stopMembers(running.keySet().toArray(String[]::new));
  }

  private Optional<ControlPeerPollReport> requestReport(
      String caller, String peer, ControlPeerPollRequest request) {
    if (trustsDisks) {
      return Optional.of(ControlPeerPollReport.getDefaultInstance());
    }
    Running target = running.get(peer);
    try {
      return target == null || dropsPeerPolls
          ? Optional.empty()
          : Optional.of(target.member().answerPeerPoll(caller, request));
    } catch (IOException e) {
      return Optional.empty();
    }
  }

  private SnapshotSource createSnapshotSource(String peer) {
    return new SnapshotSource() {
      @Override
      public ControlSnapshot listSnapshot() throws IOException {
        return getSource().listSnapshot();
      }

      @Override
      public ByteString readChunk(ControlSnapshotRead request) throws IOException {
        return getSource().readChunk(request);
      }

      @Override
      public void requestVerification() throws IOException {
        getSource().requestVerification();
      }

      private SnapshotSource getSource() throws IOException {
        return Optional.ofNullable(running.get(peer))
            .orElseThrow(() -> new IOException(peer + " is stopped"))
            .member()
            .getSnapshotSource();
      }
    };
  }

  private static int findPort() {
    while (true) {
      int port = NEXT_PORT.getAndIncrement();
      try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
        return port;
      } catch (IOException e) {
        // The port is in use; the loop tries the next.
      }
    }
  }
}
