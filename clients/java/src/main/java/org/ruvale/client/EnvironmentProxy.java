package org.ruvale.client;

import java.io.IOException;
import java.net.Authenticator;
import java.net.InetSocketAddress;
import java.net.PasswordAuthentication;
import java.net.Proxy;
import java.net.ProxySelector;
import java.net.SocketAddress;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.http.HttpClient;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The proxy of {@code HTTPS_PROXY} and {@code NO_PROXY}, which the JDK does not read. */
final class EnvironmentProxy extends ProxySelector {
  private static final int DEFAULT_PORT = 80;

  private final URI address;
  private final List<String> excludedDomains;

  private EnvironmentProxy(URI address, List<String> excludedDomains) {
    this.address = address;
    this.excludedDomains = excludedDomains;
  }

  /** As in curl and Python, a lower-case variable takes precedence over the upper-case one. */
  static Optional<EnvironmentProxy> read(Map<String, String> environment) throws IOException {
    String value = getVariable(environment, "https_proxy");
    if (value.isEmpty()) {
      return Optional.empty();
    }
    List<String> excludedDomains =
        Stream.of(getVariable(environment, "no_proxy").toLowerCase(Locale.ROOT).split("[,\\s]+"))
            .map(domain -> domain.replaceFirst("^\\.", ""))
            .toList();
    return Optional.of(new EnvironmentProxy(parseAddress(value), excludedDomains));
  }

  void configureClient(HttpClient.Builder builder) {
    builder.proxy(this);
    if (address.getUserInfo() != null) {
      String[] credentials = address.getUserInfo().split(":", 2);
      // By default the JDK sends no Basic credentials with CONNECT.
      System.setProperty("jdk.http.auth.tunneling.disabledSchemes", "");
      builder.authenticator(
          new Authenticator() {
            @Override
            protected @Nullable PasswordAuthentication getPasswordAuthentication() {
              String password = credentials.length > 1 ? credentials[1] : "";
              return getRequestorType() == RequestorType.PROXY
                  ? new PasswordAuthentication(credentials[0], password.toCharArray())
                  : null;
            }
          });
    }
  }

  @Override
  public List<Proxy> select(URI target) {
    String host = "." + target.getHost().toLowerCase(Locale.ROOT).replaceAll("[\\[\\]]", "");
    if (excludedDomains.stream()
        .anyMatch(domain -> domain.equals("*") || host.endsWith("." + domain))) {
      return List.of(Proxy.NO_PROXY);
    }
    int port = address.getPort() < 0 ? DEFAULT_PORT : address.getPort();
    return List.of(
        new Proxy(Proxy.Type.HTTP, InetSocketAddress.createUnresolved(address.getHost(), port)));
  }

  @Override
  public void connectFailed(URI target, SocketAddress proxyAddress, IOException failure) {}

  private static String getVariable(Map<String, String> environment, String name) {
    return environment
        .getOrDefault(name, environment.getOrDefault(name.toUpperCase(Locale.ROOT), ""))
        .strip();
  }

  /** The error omits {@code value}, which may contain a password. */
  private static URI parseAddress(String value) throws IOException {
    String message = "HTTPS_PROXY must have the form http://[USER:PASSWORD@]HOST:PORT";
    URI address;
    try {
      address = new URI(value.contains("://") ? value : "http://" + value);
    } catch (URISyntaxException e) {
      throw new IOException(message + "; percent-encode special characters");
    }
    if (!"http".equalsIgnoreCase(address.getScheme()) || address.getHost() == null) {
      throw new IOException(message);
    }
    return address;
  }
}
