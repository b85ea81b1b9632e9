package org.ruvale.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Stopwatch;
import com.google.common.base.Ticker;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.ruvale.cluster.ClusterOptions;
import org.ruvale.cluster.LocalCluster;
import org.ruvale.cluster.provision.NetworkEditor;
import org.ruvale.cluster.provision.NodeDirectory;
import org.ruvale.config.NetworkConfig;
import org.ruvale.config.NodeDescriptor;
import org.ruvale.security.TlsIdentity;
import org.ruvale.transport.LinkNetwork;
import org.ruvale.transport.LinkWarmUp;
import org.ruvale.transport.PeerStream;
import org.ruvale.transport.SessionFailure;
import org.ruvale.transport.SessionLinks;
import org.ruvale.wire.AggregatorFailure.Kind;

/** Two workers' party links, over real sockets in one process. */
@Timeout(120)
class PartyLinkTest {
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(30);

  @TempDir Path directory;
  private final Random random = new Random(1);
  private final Map<NodeDescriptor, NetworkConfig> revocations = new ConcurrentHashMap<>();
  private LocalCluster cluster;
  private NodeDescriptor left;
  private NodeDescriptor right;
  private LinkNetwork leftNetwork;
  private LinkNetwork rightNetwork;

  @BeforeEach
  void startNetworks() throws IOException {
    cluster =
        LocalCluster.initialize(
            directory.resolve("cluster"), new ClusterOptions().setSites(List.of("a")));
    left = cluster.getNode("aggregator-a-1").getDescriptor();
    right = cluster.getNode("aggregator-b-1").getDescriptor();
    leftNetwork = startNetwork(left);
    rightNetwork = startNetwork(right);
  }

  @AfterEach
  void stopNetworks() throws IOException {
    leftNetwork.close();
    rightNetwork.close();
  }

  @Test
  void sendsMoreThanTheSocketBuffersBeforeThePeerReads() {
    for (int length : List.of(48 << 20, 1, 16_384, 65_537, 48 << 20)) {
      exchangeBytes(length);
    }
  }

  @Test
  void warmsUpWithItselfAndThenServesPeers() {
    assertThat(LinkWarmUp.exchangeBytes(leftNetwork, left)).isGreaterThan(100 << 20);
    exchangeBytes(100);
  }

  @Test
  void keepsUnreadBytesOutOfLaterSessions() {
    for (int round = 0; round < 20; round++) {
      long sessionId = random.nextLong();
      try (SessionLinks sender = leftNetwork.openSession(sessionId, List.of(right));
          SessionLinks receiver = rightNetwork.openSession(sessionId, List.of(left))) {
        PeerStream stream = sender.openStream(right, 0);
        stream.send(MemorySegment.ofArray(new byte[10]));
        stream.flush();
        receiver.openStream(left, 0).receive(MemorySegment.ofArray(new byte[1 + round % 10]));
      }
      exchangeBytes(100);
    }
  }

  @Test
  void reportsThePeersAbortInsteadOfItsClosedConnection() {
    try (SessionLinks sender = leftNetwork.openSession(1, List.of(right));
        SessionLinks receiver = rightNetwork.openSession(1, List.of(left))) {
      sender.abort(SessionFailure.forSite(Kind.SITE_UNAVAILABLE, "a", "Site a is unavailable"));
      assertThatThrownBy(() -> receiver.openStream(left, 0).receiveMessage())
          .hasMessage("Site a is unavailable");
    }
  }

  @Test
  void failsTheSessionsOfAStoppedPeerAndReconnectsAfterItsRestart() throws IOException {
    exchangeBytes(100);
    try (SessionLinks waiting = leftNetwork.openSession(1, List.of(right))) {
      rightNetwork.openSession(1, List.of(left)).openStream(left, 0).sendMessage(new byte[1]);
      PeerStream stream = waiting.openStream(right, 0);
      stream.receiveMessage();
      rightNetwork.close();
      assertThatThrownBy(stream::receiveMessage).hasMessageStartingWith(right.name());
    }
    rightNetwork = startNetwork(right);
    exchangeBytes(100);
  }

  /** The peer has no session, so it answers no ping. */
  @Test
  void ownPauseRestartsThePeersTimeout() throws Exception {
    AtomicLong pausedNanos = new AtomicLong();
    AtomicLong readCount = new AtomicLong();
    Duration peerTimeout = Duration.ofSeconds(4);
    leftNetwork.close();
    leftNetwork =
        startNetwork(
            cluster.getNode("aggregator-c-1").getDescriptor(),
            peerTimeout,
            new Ticker() {
              @Override
              public long read() {
                readCount.incrementAndGet();
                return System.nanoTime() + pausedNanos.get();
              }
            });
    try (SessionLinks session = leftNetwork.openSession(1, List.of(right))) {
      readCount.set(0);
      TestCluster.waitUntil("a ping", IDLE_TIMEOUT, () -> readCount.get() > 6);
      Stopwatch sincePause = Stopwatch.createStarted();
      pausedNanos.set(Duration.ofMinutes(1).toNanos());
      assertThatThrownBy(session.openStream(right, 0)::receiveMessage)
          .hasMessageContaining("no heartbeat");
      assertThat(sincePause.elapsed()).isGreaterThan(peerTimeout);
    }
  }

  @Test
  void exchangesNothingWithARevokedPeerOnOpenConnections() {
    exchangeBytes(100);
    NetworkEditor editor = new NetworkEditor(cluster.getNetwork());
    editor.revokeCertificate(loadIdentity(right).getCertificate());
    revocations.put(left, editor.build());
    try (SessionLinks member = leftNetwork.openSession(1, List.of(right))) {
      assertThatThrownBy(() -> member.openStream(right, 0).sendMessage(new byte[1]))
          .hasMessageStartingWith(right.name());
    }
    try (SessionLinks member = leftNetwork.openSession(2, List.of(right));
        SessionLinks revoked = rightNetwork.openSession(2, List.of(left))) {
      revoked.openStream(left, 0).sendMessage(new byte[1]);
      var received = CompletableFuture.supplyAsync(member.openStream(right, 0)::receiveMessage);
      assertThatThrownBy(() -> received.get(1, TimeUnit.SECONDS))
          .isInstanceOfAny(TimeoutException.class, ExecutionException.class);
    }
  }

  /** Only a probe reveals that the peer of a pooled connection has lost power. */
  @Test
  @EnabledOnOs(OS.LINUX)
  void probesIdleConnectionsWithinASecond() throws Exception {
    exchangeBytes(100);
    // The fields of /proc/net/tcp: remote port, established, queues, keepalive timer in 10 ms.
    Pattern connection =
        Pattern.compile(":%04X 01 \\S+ 02:(\\p{XDigit}+) ".formatted(right.dataPort()));
    List<Long> timers = new ArrayList<>();
    TestCluster.waitUntil(
        "an idle connection",
        IDLE_TIMEOUT,
        () -> {
          for (Path table : List.of(Path.of("/proc/net/tcp"), Path.of("/proc/net/tcp6"))) {
            connection
                .matcher(Files.exists(table) ? Files.readString(table) : "")
                .results()
                .forEach(match -> timers.add(Long.parseLong(match.group(1), 16)));
          }
          return !timers.isEmpty();
        });
    assertThat(timers).allMatch(timer -> timer <= 100);
  }

  /** Both sides write everything before either reads. */
  private void exchangeBytes(int length) {
    long sessionId = random.nextLong();
    byte[] expected = new byte[length];
    random.nextBytes(expected);
    try (SessionLinks leftLinks = leftNetwork.openSession(sessionId, List.of(right));
        SessionLinks rightLinks = rightNetwork.openSession(sessionId, List.of(left))) {
      List<PeerStream> streams =
          List.of(leftLinks.openStream(right, 0), rightLinks.openStream(left, 0));
      streams.forEach(stream -> stream.send(MemorySegment.ofArray(expected)));
      streams.forEach(PeerStream::flush);
      for (PeerStream stream : streams) {
        byte[] received = new byte[length];
        stream.receive(MemorySegment.ofArray(received));
        assertThat(Arrays.mismatch(received, expected)).isEqualTo(-1);
      }
    }
  }

  private TlsIdentity loadIdentity(NodeDescriptor worker) {
    NodeDirectory node = cluster.getNode(worker.name()).getDirectory();
    return new TlsIdentity(
        node.getCertificateFile(),
        node.path().resolve(NodeDirectory.PRIVATE_KEY_FILE),
        () -> revocations.getOrDefault(worker, cluster.getNetwork()));
  }

  private LinkNetwork startNetwork(NodeDescriptor worker) throws IOException {
    return startNetwork(worker, IDLE_TIMEOUT, Ticker.systemTicker());
  }

  private LinkNetwork startNetwork(NodeDescriptor worker, Duration peerTimeout, Ticker ticker)
      throws IOException {
    return new LinkNetwork(
        new InetSocketAddress(worker.host(), worker.dataPort()),
        loadIdentity(worker),
        peerTimeout,
        new SimpleMeterRegistry(),
        ticker);
  }
}
