package org.ruvale.controlclient;

import com.google.common.collect.Maps;
import java.util.List;
import java.util.Optional;
import org.ruvale.config.ConfigException;
import org.ruvale.config.NetworkConfig;
import org.ruvale.wire.ControlRegister;
import org.ruvale.wire.ControlWatermark;
import org.ruvale.wire.NetworkOrder;

/**
 * The order of sites and aggregator operators, to whose indexes layouts and shares refer. Control
 * records it, so that a node with any other description stops, whatever its own disk holds.
 */
public final class NetworkOrders {
  public static final String REGISTER_KEY = "network/order";

  private NetworkOrders() {}

  /** Throws {@link ConfigException} if {@code network} contradicts the order in {@code state}. */
  public static void checkOrder(NetworkConfig network, NetworkState state) {
    NetworkOrder order = getOrder(state);
    checkPrefix("sites", network.sites(), order.getSitesList());
    checkPrefix(
        "aggregator_operators", network.aggregatorOperators(), order.getAggregatorOperatorsList());
    var differences =
        Maps.difference(network.getLaterShareIndexes(), order.getAggregatorShareIndexesMap())
            .entriesDiffering();
    if (!differences.isEmpty()) {
      throw new ConfigException(
          "the network description's aggregator_share_indexes differ from those of the stored data: "
              + differences);
    }
  }

  /**
   * Returns the register write that records the members which {@code network} adds, if there are
   * any.
   *
   * @param state unfiltered; an epoch's watermarks show the order of a network without the register
   * @throws ConfigException if {@code network} contradicts {@code state}
   */
  public static Optional<ControlRegister> findUpdate(NetworkConfig network, NetworkState state) {
    checkOrder(network, state);
    NetworkOrder recorded = getOrder(state);
    if (network.sites().size() <= recorded.getSitesCount()
        && network.aggregatorOperators().size() <= recorded.getAggregatorOperatorsCount()) {
      return Optional.empty();
    }
    if (state.findRegister(REGISTER_KEY).isEmpty()) {
      List<String> published =
          state.latestEpoch().getWatermarksList().stream().map(ControlWatermark::getSite).toList();
      checkPrefix(
          "sites", network.sites().stream().filter(published::contains).toList(), published);
    }
    return Optional.of(
        ControlRegister.newBuilder()
            .setKey(REGISTER_KEY)
            .setVersion(
                state.findRegister(REGISTER_KEY).map(ControlRegister::getVersion).orElse(0L))
            .setValue(
                NetworkOrder.newBuilder()
                    .addAllSites(network.sites())
                    .addAllAggregatorOperators(network.aggregatorOperators())
                    .putAllAggregatorShareIndexes(network.getLaterShareIndexes())
                    .build()
                    .toByteString())
            .build());
  }

  /** Returns the order in {@code state}, which is empty until control has recorded one. */
  public static NetworkOrder getOrder(NetworkState state) {
    return state.parseRegister(REGISTER_KEY, NetworkOrder.parser());
  }

  /** Either list may be of an earlier version of the description, and so be shorter. */
  private static void checkPrefix(String field, List<String> described, List<String> recorded) {
    int length = Math.min(described.size(), recorded.size());
    if (!described.subList(0, length).equals(recorded.subList(0, length))) {
      throw new ConfigException(
          "the network description has the %s %s, but the stored data needs the order %s"
              .formatted(field, described, recorded));
    }
  }
}
