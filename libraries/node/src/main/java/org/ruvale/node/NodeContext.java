package org.ruvale.node;

import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Ticker;
import io.javalin.Javalin;
import io.javalin.config.JavalinConfig;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Clock;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.ruvale.config.ConfigException;
import org.ruvale.config.ConfigFiles;
import org.ruvale.config.NetworkConfig;
import org.ruvale.config.NodeConfig;
import org.ruvale.config.NodeDescriptor;
import org.ruvale.rpc.RpcChannels;
import org.ruvale.rpc.RpcServer;
import org.ruvale.security.OrganizationKeys;
import org.ruvale.security.Principal;
import org.ruvale.security.TlsIdentity;

/** What the node process gives to its role: configuration, identity, RPC and metrics. */
public final class NodeContext {
  private final Path configFile;
  private final NodeConfig config;
  private final NetworkFile networkFile;
  private final NodeDescriptor self;
  private final TlsIdentity tls;
  private final OrganizationKeys keys;
  private final RpcServer rpcServer;
  private final RpcChannels channels;

  private final CompletableFuture<ConfigException> fatalError = new CompletableFuture<>();
  private final PrometheusMeterRegistry metrics =
      new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
  private final NodeHealth health = new NodeHealth(metrics);
  private final DiskProbe diskProbe = new DiskProbe(Ticker.systemTicker());

  NodeContext(Path configFile) {
    this.configFile = configFile.toAbsolutePath();
    config = ConfigFiles.read(configFile, NodeConfig.class);
    networkFile = new NetworkFile(resolvePath(config.network()));
    self = networkFile.get().getNode(config.name());
    tls =
        new TlsIdentity(
            resolvePath(config.certificate()), resolvePath(config.privateKey()), networkFile);
    Principal certified = Principal.fromCertificate(tls.getCertificate());
    if (!certified.equals(principal())) {
      throw new ConfigException("the certificate names " + certified + ", expected " + principal());
    }
    keys = OrganizationKeys.read(resolvePath(config.organizationKey()));
    if (!keys.getPublicKey().equals(network().getOrganization(self.organization()).publicKey())) {
      throw new ConfigException(
          "organization_key does not match the public_key of "
              + self.organization()
              + " in the network description");
    }
    rpcServer = new RpcServer(getListenAddress(self.rpcPort()), tls);
    channels = new RpcChannels(tls);
  }

  public DiskProbe getDiskProbe() {
    return diskProbe;
  }

  public NodeDescriptor self() {
    return self;
  }

  public Principal principal() {
    return Principal.fromNode(self);
  }

  /** Returns the current description. Sites and nodes can be added while the node runs. */
  public NetworkConfig network() {
    return networkFile.get();
  }

  /** Returns the directory of all mutable state. It exists and is locked by this process. */
  public Path dataDirectory() {
    return resolvePath(config.dataDirectory());
  }

  public TlsIdentity tls() {
    return tls;
  }

  public OrganizationKeys keys() {
    return keys;
  }

  public RpcServer rpcServer() {
    return rpcServer;
  }

  public RpcChannels channels() {
    return channels;
  }

  public MeterRegistry metrics() {
    return metrics;
  }

  public Clock clock() {
    return Clock.systemUTC();
  }

  /** Returns the monotonic clock, for timeouts and durations. */
  public Ticker ticker() {
    return Ticker.systemTicker();
  }

  /**
   * Returns {@code defaults} with the fields replaced that the node's own file sets. For settings
   * that all nodes must agree on, use {@link NetworkConfig#getSettings}.
   */
  public <T extends Record> T getSettings(T defaults) {
    return ConfigFiles.applyOverrides(defaults, config.settings());
  }

  /** Resolves a path that the node's configuration names. */
  public Path resolvePath(String path) {
    return configFile.resolveSibling(path).normalize();
  }

  /** Resolves a path that the network description names. */
  public Path resolveNetworkPath(String path) {
    return networkFile.getPath().resolveSibling(path).normalize();
  }

  /** Returns the address on which the node may bind one of its ports. */
  public InetSocketAddress getListenAddress(int port) {
    return new InetSocketAddress(requireNonNullElse(config.listenHost(), self.host()), port);
  }

  /** Creates, without starting it, a server on the node's HTTPS port. */
  public Javalin createHttpsServer(Consumer<JavalinConfig> configureRoutes) {
    return HttpsServers.create(getListenAddress(self.httpsPort()), tls, configureRoutes);
  }

  /** Makes the node report {@code code}, and that it is not ready, while {@code isFailing}. */
  public void addHealthCheck(String code, BooleanSupplier isFailing) {
    health.addCheck(code, NodeHealth.Severity.BLOCKING_ERROR, isFailing);
  }

  /**
   * Makes {@code /health} fail with {@code code} while {@code isFailing}; peers still use the node.
   */
  public void addNonBlockingCheck(String code, BooleanSupplier isFailing) {
    health.addCheck(code, NodeHealth.Severity.ERROR, isFailing);
  }

  /** Lists {@code code} under the {@code warnings} of {@code /health} while {@code isFailing}. */
  public void addWarningCheck(String code, BooleanSupplier isFailing) {
    health.addCheck(code, NodeHealth.Severity.WARNING, isFailing);
  }

  /** Ends the node's process, because it would compute wrong results with its configuration. */
  public void reportFatalError(ConfigException error) {
    fatalError.complete(error);
  }

  /** Blocks until {@link #reportFatalError} is called. */
  public ConfigException awaitFatalError() {
    return fatalError.join();
  }

  NodeHealth getHealth() {
    return health;
  }

  InetSocketAddress getMonitoringAddress() {
    return new InetSocketAddress(
        requireNonNullElse(config.monitoringHost(), "127.0.0.1"), self.monitoringPort());
  }

  String scrapeMetrics() {
    return metrics.scrape();
  }

  NetworkFile getNetworkFile() {
    return networkFile;
  }

  void reloadNetwork(Consumer<NetworkConfig> checkSettings) {
    networkFile.reload(checkSettings);
  }
}
