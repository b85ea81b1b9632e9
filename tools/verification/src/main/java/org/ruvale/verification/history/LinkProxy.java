package org.ruvale.verification.history;

import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.RateLimiter;
import com.google.protobuf.ByteString;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import org.jspecify.annotations.Nullable;
import org.ruvale.cluster.LocalCluster;
import org.ruvale.cluster.NodeProcess;
import org.ruvale.cluster.provision.NodeDirectory;
import org.ruvale.config.NodeDescriptor;
import org.ruvale.security.TlsIdentity;

/**
 * Carries every connection between the nodes of a local cluster, so that it can hold, delay and
 * scan each direction. Each node resolves {@link #HOST} to a loopback address of its own, on which
 * the proxy listens on all other nodes' ports. The proxy terminates TLS with the two nodes' keys.
 */
final class LinkProxy implements AutoCloseable {
  /**
   * The host of all nodes in the network description. Clients resolve it to the nodes themselves.
   */
  static final String HOST = "localhost";

  static final String NODE_ADDRESS = "127.0.0.1";

  private static final Duration HOLD_POLL_INTERVAL = Duration.ofMillis(10);
  private static final int BUFFER_BYTES = 1 << 16;
  private static final int MAX_QUEUED_BUFFERS = 64;

  private final List<NodeDescriptor> nodes;
  private final Markers markers;
  private final Map<NodeDescriptor, TlsIdentity> identities = new HashMap<>();
  private final Set<Closeable> sockets = ConcurrentHashMap.newKeySet();
  private final Map<NodeDescriptor, RateLimiter> limiters = new ConcurrentHashMap<>();
  private final List<Rule> rules = new CopyOnWriteArrayList<>();

  /**
   * A fault of the links from {@code senders} to {@code receivers}. Without a delay, their bytes
   * are held until the rule is removed, as TCP would retransmit them after a partition.
   */
  record Rule(
      Set<NodeDescriptor> senders, Set<NodeDescriptor> receivers, @Nullable Duration delay) {}

  /** Bytes in transit; none at the end of the stream. */
  private record Packet(ByteString bytes, long dueNanos) {}

  LinkProxy(LocalCluster cluster, Markers markers) throws IOException {
    this.markers = markers;
    nodes = cluster.getNetwork().nodes();
    for (NodeProcess node : cluster.getNodes()) {
      NodeDirectory directory = node.getDirectory();
      identities.put(
          node.getDescriptor(),
          new TlsIdentity(
              directory.getCertificateFile(),
              directory.path().resolve(NodeDirectory.PRIVATE_KEY_FILE),
              cluster::getNetwork));
    }
    for (NodeDescriptor client : nodes) {
      for (NodeDescriptor server : nodes) {
        listenOnPort(client, server, server.rpcPort());
        if (client.role() == server.role()) {
          listenOnPort(client, server, server.dataPort());
        }
      }
    }
  }

  /** Returns the address to which {@code node} must resolve {@link #HOST}. */
  String getProxyAddress(NodeDescriptor node) {
    int index = nodes.indexOf(node);
    return "127.77." + index / 250 + "." + (index % 250 + 1);
  }

  void addRule(Rule rule) {
    rules.add(rule);
  }

  /** Limits all traffic to {@code receiver} together. */
  void limitBandwidth(NodeDescriptor receiver, long bitsPerSecond) {
    limiters.put(receiver, RateLimiter.create(bitsPerSecond / 8.0));
  }

  void removeRule(Rule rule) {
    rules.remove(rule);
  }

  @Override
  public void close() {
    rules.clear();
    sockets.forEach(this::closeSocket);
  }

  private void listenOnPort(NodeDescriptor client, NodeDescriptor server, int port)
      throws IOException {
    ServerSocket listener =
        new ServerSocket(port, 128, InetAddress.ofLiteral(getProxyAddress(client)));
    sockets.add(listener);
    Thread.startVirtualThread(() -> {
      try {
        while (true) {
          Socket accepted = listener.accept();
          Thread.startVirtualThread(() -> forwardConnection(client, server, accepted));
        }
      } catch (IOException e) {
        closeSocket(listener);
      }
    });
  }

  private void forwardConnection(NodeDescriptor client, NodeDescriptor server, Socket accepted) {
    Socket dialed = new Socket();
    sockets.addAll(List.of(accepted, dialed));
    Runnable closeBoth =
        () -> {
          closeSocket(accepted);
          closeSocket(dialed);
        };
    try {
      waitUntilOpen(client, server);
      waitUntilOpen(server, client);
      dialed.connect(
          new InetSocketAddress(InetAddress.ofLiteral(NODE_ADDRESS), accepted.getLocalPort()));
      SSLSocket toServer = startTls(dialed, client, true);
      SSLSocket toClient = startTls(accepted, server, false);
      forwardStream(client, toClient, server, toServer, closeBoth);
      forwardStream(server, toServer, client, toClient, closeBoth);
    } catch (IOException | InterruptedException e) {
      closeBoth.run();
    }
  }

  private SSLSocket startTls(Socket transport, NodeDescriptor identity, boolean isClient)
      throws IOException {
    transport.setTcpNoDelay(true);
    SSLSocket socket =
        (SSLSocket)
            requireNonNull(identities.get(identity))
                .getSslContext()
                .getSocketFactory()
                .createSocket(transport, NODE_ADDRESS, transport.getPort(), true);
    socket.setUseClientMode(isClient);
    SSLParameters parameters = socket.getSSLParameters();
    parameters.setApplicationProtocols(new String[] {"h2"});
    socket.setSSLParameters(parameters);
    socket.startHandshake();
    return socket;
  }

  private void forwardStream(
      NodeDescriptor sender,
      Socket source,
      NodeDescriptor receiver,
      Socket target,
      Runnable closeBoth) {
    BlockingQueue<Packet> packets = new LinkedBlockingQueue<>(MAX_QUEUED_BUFFERS);
    Thread reader =
        Thread.startVirtualThread(() -> {
          try {
            byte[] buffer = new byte[BUFFER_BYTES];
            ByteString bytes;
            do {
              bytes = readBytes(source, buffer);
              packets.put(new Packet(bytes, System.nanoTime() + getDelayNanos(sender, receiver)));
            } while (!bytes.isEmpty());
          } catch (InterruptedException e) {
            closeBoth.run();
          }
        });
    Thread.startVirtualThread(() -> {
      try (OutputStream scanner =
          markers.openScanner(receiver, Markers.Channel.MESSAGE, "from " + sender.name())) {
        Packet packet;
        do {
          packet = packets.take();
          TimeUnit.NANOSECONDS.sleep(packet.dueNanos() - System.nanoTime());
          waitUntilOpen(sender, receiver);
          RateLimiter limiter = limiters.get(receiver);
          if (limiter != null) {
            limiter.acquire(Math.max(1, packet.bytes().size()));
          }
          packet.bytes().writeTo(scanner);
          packet.bytes().writeTo(target.getOutputStream());
        } while (!packet.bytes().isEmpty());
      } catch (IOException | InterruptedException e) {
        reader.interrupt();
      } finally {
        closeBoth.run();
      }
    });
  }

  /** Returns no bytes when the connection was closed or reset. */
  private static ByteString readBytes(Socket source, byte[] buffer) {
    try {
      return ByteString.copyFrom(buffer, 0, Math.max(0, source.getInputStream().read(buffer)));
    } catch (IOException e) {
      return ByteString.EMPTY;
    }
  }

  private void waitUntilOpen(NodeDescriptor sender, NodeDescriptor receiver)
      throws InterruptedException {
    while (streamRules(sender, receiver).anyMatch(rule -> rule.delay() == null)) {
      Thread.sleep(HOLD_POLL_INTERVAL);
    }
  }

  private long getDelayNanos(NodeDescriptor sender, NodeDescriptor receiver) {
    return streamRules(sender, receiver)
        .mapToLong(rule -> rule.delay() == null ? 0 : rule.delay().toNanos())
        .sum();
  }

  private Stream<Rule> streamRules(NodeDescriptor sender, NodeDescriptor receiver) {
    return rules.stream()
        .filter(rule -> rule.senders().contains(sender) && rule.receivers().contains(receiver));
  }

  private void closeSocket(Closeable socket) {
    try {
      sockets.remove(socket);
      socket.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
