package org.ruvale.transport;

import com.google.common.base.Ticker;
import com.google.common.collect.Maps;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.ruvale.config.NodeDescriptor;
import org.ruvale.node.FailureDetector;
import org.ruvale.node.Loops;
import org.ruvale.security.TlsIdentity;
import org.ruvale.wire.AggregatorFailure;
import org.ruvale.wire.AggregatorSignal;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A worker's end of all party links. A paused or unreachable peer closes no socket, so the workers
 * of a running session ping each other, and a missing heartbeat fails the session.
 */
public final class LinkNetwork implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(LinkNetwork.class);
  private static final long PING_INTERVAL_MILLIS = 200;
  private static final Duration STALL_INTERVAL = Duration.ofMillis(4 * PING_INTERVAL_MILLIS);
  private static final Duration MAILBOX_RETENTION = Duration.ofSeconds(60);
  private static final int MAX_TIMEOUT_FACTOR = 4;
  private static final int MAX_SIGNAL_BYTES = 1 << 20;

  private final TlsIdentity tls;
  private final Ticker ticker;
  private final Duration minPeerTimeout;
  private final Counter sentBytes;
  private final ServerSocketChannel serverSocket;
  private final Map<Long, Mailbox> mailboxes = new ConcurrentHashMap<>();
  private final Map<String, PeerLinks> linksByPeer = new ConcurrentHashMap<>();
  private final Set<TlsChannel> acceptedChannels = ConcurrentHashMap.newKeySet();
  private final ScheduledExecutorService watchdog =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("link-watchdog").daemon().factory());

  /** The peers that were pinged last. Only the watchdog uses it. */
  private Set<PeerLinks> watchedLinks = Set.of();

  private long checkedAtNanos;

  /** Listens on {@code address}. */
  public LinkNetwork(
      InetSocketAddress address,
      TlsIdentity tls,
      Duration minPeerTimeout,
      MeterRegistry metrics,
      Ticker ticker)
      throws IOException {
    this.ticker = ticker;
    checkedAtNanos = ticker.read();
    this.tls = tls;
    this.minPeerTimeout = minPeerTimeout;
    sentBytes = metrics.counter("ruvale.aggregator.sent.bytes");
    serverSocket = ServerSocketChannel.open();
    serverSocket.setOption(StandardSocketOptions.SO_REUSEADDR, true).bind(address, 1024);
    Thread.ofPlatform()
        .name("link-accept")
        .daemon()
        .start(Loops.exitOnFailure(this::acceptConnections));
    var _ =
        watchdog.scheduleWithFixedDelay(
            Loops.continueOnFailure(this::checkPeers),
            0,
            PING_INTERVAL_MILLIS,
            TimeUnit.MILLISECONDS);
  }

  /** Opens the links of a session. Only {@code peers} can send to it or abort it. */
  public SessionLinks openSession(long sessionId, List<NodeDescriptor> peers) {
    Map<NodeDescriptor, PeerLinks> links = Maps.toMap(peers, this::getLinks);
    Mailbox mailbox = getMailbox(sessionId);
    if (!mailbox.open(peers.stream().map(NodeDescriptor::name).toList())) {
      throw new SessionFailure(AggregatorFailure.Kind.TRANSIENT, "the session id was used before");
    }
    return new TlsSessionLinks(sessionId, mailbox, links, sentBytes);
  }

  /** Returns the longest delays of the links to workers that {@code ownOperator} does not run. */
  public LinkDelays getDelays(String ownOperator) {
    return linksByPeer.values().stream()
        .filter(links -> !links.getPeer().organization().equals(ownOperator))
        .map(links -> links.getRoundTrips().getDelays())
        .reduce(LinkDelays.UNKNOWN, LinkDelays::computeMaximum);
  }

  @Override
  public void close() throws IOException {
    watchdog.shutdownNow();
    serverSocket.close();
    linksByPeer.keySet().forEach(peer -> failPeer(peer, "the local worker is stopping"));
    acceptedChannels.forEach(TlsChannel::close);
  }

  /**
   * Returns {@code self} with the address that it listens on, which needs no route from outside.
   */
  NodeDescriptor describeLocalEnd(NodeDescriptor self) {
    InetAddress address = serverSocket.socket().getInetAddress();
    return new NodeDescriptor(
        self.name(),
        self.role(),
        self.organization(),
        (address.isAnyLocalAddress() ? InetAddress.getLoopbackAddress() : address).getHostAddress(),
        self.port());
  }

  private synchronized PeerLinks getLinks(NodeDescriptor peer) {
    PeerLinks links = linksByPeer.get(peer.name());
    if (links != null && !links.getPeer().equals(peer)) {
      failPeer(peer.name(), "its address changed");
      linksByPeer.remove(peer.name());
    }
    return linksByPeer.computeIfAbsent(
        peer.name(),
        _ ->
            new PeerLinks(
                peer,
                tls,
                ticker,
                new FailureDetector(
                    minPeerTimeout, minPeerTimeout.multipliedBy(MAX_TIMEOUT_FACTOR), ticker)));
  }

  private Mailbox getMailbox(long sessionId) {
    return mailboxes.computeIfAbsent(sessionId, _ -> new Mailbox(ticker));
  }

  private void acceptConnections() {
    while (serverSocket.isOpen()) {
      try {
        SocketChannel socket = serverSocket.accept();
        Thread.ofPlatform().name("link-reader").daemon().start(() -> serveConnection(socket));
      } catch (IOException e) {
        LOGGER.debug("accepting a party link failed", e);
      }
    }
  }

  /** Lends the connection to one lane after another. */
  private void serveConnection(SocketChannel socket) {
    TlsChannel channel = new TlsChannel(socket, tls, false);
    acceptedChannels.add(channel);
    try (channel) {
      String peer = channel.authenticatePeer().name();
      LaneHeader header = LaneHeader.read(channel);
      for (; !header.equals(LaneHeader.SIGNALS); header = LaneHeader.read(channel)) {
        var lane = new Mailbox.IncomingLane(channel, new CompletableFuture<>());
        if (!getMailbox(header.sessionId()).deliverLane(peer, header.lane(), lane)) {
          return;
        }
        channel.writeLong(lane.readBytes().join());
      }
      readSignals(peer, channel);
    } catch (IOException | CancellationException e) {
      LOGGER.debug("a party link ended", e);
    } finally {
      acceptedChannels.remove(channel);
    }
  }

  private void readSignals(String peer, TlsChannel channel) throws IOException {
    try {
      while (serverSocket.isOpen()) {
        long length = channel.readLong();
        if (length < 0 || length > MAX_SIGNAL_BYTES) {
          throw new IOException("signal length " + length + " exceeds " + MAX_SIGNAL_BYTES);
        }
        byte[] bytes = new byte[(int) length];
        channel.read(MemorySegment.ofArray(bytes));
        channel.checkMembership();
        handleSignal(peer, AggregatorSignal.parseFrom(bytes));
      }
    } finally {
      failSessions(peer, "the connection was closed");
    }
  }

  private void handleSignal(String peer, AggregatorSignal signal) {
    if (signal.hasFailure()) {
      AggregatorFailure failure =
          AggregatorFailure.newBuilder()
              .setReportingWorker(peer)
              .mergeFrom(signal.getFailure())
              .build();
      getMailbox(signal.getSessionId()).failFromPeer(peer, new SessionFailure(failure));
    }
    PeerLinks links = linksByPeer.get(peer);
    if (links != null) {
      links.recordActivity();
      if (signal.getPing()) {
        links.sendSignal(signal.toBuilder().clearPing().build());
      } else if (signal.hasPingNanos()) {
        links.getRoundTrips().recordAnswer(signal.getPingNanos());
      }
    }
  }

  private void checkPeers() {
    long now = ticker.read();
    if (now - checkedAtNanos > STALL_INTERVAL.toNanos()) {
      // This worker was paused, so it has neither sent pings nor read their answers.
      watchedLinks = Set.of();
    }
    checkedAtNanos = now;
    Set<PeerLinks> activeLinks = new HashSet<>();
    mailboxes.forEach((sessionId, mailbox) -> {
      List<String> peers = mailbox.getActivePeers();
      long ageNanos = now - mailbox.getChangedAtNanos();
      if (peers.isEmpty() && ageNanos > MAILBOX_RETENTION.toNanos()) {
        mailboxes.remove(sessionId);
        mailbox.fail(new SessionFailure(AggregatorFailure.Kind.TRANSIENT, "the session expired"));
      }
      peers.stream().map(linksByPeer::get).filter(Objects::nonNull).forEach(activeLinks::add);
    });
    activeLinks.removeIf(this::failIfTimedOut);
    activeLinks.forEach(links ->
        links.sendSignal(
            AggregatorSignal.newBuilder().setPing(true).setPingNanos(ticker.read()).build()));
    watchedLinks = activeLinks;
  }

  private boolean failIfTimedOut(PeerLinks links) {
    if (!watchedLinks.contains(links)) {
      links.restartDetector();
    }
    FailureDetector detector = links.updateDetector();
    if (!detector.hasTimedOut(1)) {
      return false;
    }
    failPeer(
        links.getPeer().name(), "no heartbeat for " + detector.getTimeout().toMillis() + " ms");
    // A saturated peer gets a longer timeout in the rerun.
    detector.recordHeartbeat();
    return true;
  }

  private void failPeer(String peer, String reason) {
    failSessions(peer, reason);
    PeerLinks links = linksByPeer.get(peer);
    if (links != null) {
      links.disconnect();
    }
  }

  private void failSessions(String peer, String reason) {
    for (Mailbox mailbox : mailboxes.values()) {
      if (mailbox.getActivePeers().contains(peer)) {
        mailbox.fail(SessionFailure.forWorker(peer, reason));
      }
    }
  }
}
