package org.ruvale.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.URI;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Tests the selection only; no connection is opened. */
class EnvironmentProxyTest {
  private static final URI GATEWAY = URI.create("https://gateway.hospital.example:8443/v1/ping");

  @ParameterizedTest
  @CsvSource({
    "'', HTTP",
    "pital.example, HTTP",
    "'localhost, .Hospital.example', DIRECT",
    "gateway.hospital.example, DIRECT",
    "*, DIRECT"
  })
  void excludesTheDomainsOfNoProxy(String noProxy, Proxy.Type expectedType) throws Exception {
    assertThat(selectProxy(Map.of("HTTPS_PROXY", "proxy.example:3128", "NO_PROXY", noProxy)).type())
        .isEqualTo(expectedType);
  }

  @Test
  void prefersTheLowerCaseVariable() throws Exception {
    assertThat(
            selectProxy(Map.of("HTTPS_PROXY", "a.example:1", "https_proxy", "http://b.example:2/"))
                .address())
        .isEqualTo(InetSocketAddress.createUnresolved("b.example", 2));
    assertThat(EnvironmentProxy.read(Map.of("HTTPS_PROXY", ""))).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"socks5://user:secret@a.example:1", "http://user:secret word@a.example:1"})
  void refusesAnInvalidAddressWithoutItsPassword(String address) {
    assertThatThrownBy(() -> EnvironmentProxy.read(Map.of("HTTPS_PROXY", address)))
        .hasMessageContaining("HTTPS_PROXY must have the form")
        .hasMessageNotContaining("secret")
        .hasNoCause();
  }

  private static Proxy selectProxy(Map<String, String> environment) throws Exception {
    return EnvironmentProxy.read(environment).orElseThrow().select(GATEWAY).getFirst();
  }
}
