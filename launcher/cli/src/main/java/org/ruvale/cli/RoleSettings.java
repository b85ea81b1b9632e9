package org.ruvale.cli;

import java.util.Map;
import org.ruvale.aggregator.AggregatorNode;
import org.ruvale.config.ConfigException;
import org.ruvale.config.NetworkConfig;
import org.ruvale.config.Role;
import org.ruvale.control.ControlSettings;
import org.ruvale.shuffler.epoch.ShufflerSettings;

/** Validates the {@code settings} of a network description, whose types only the roles know. */
final class RoleSettings {
  private static final Map<Role, Record> DEFAULTS =
      Map.of(
          Role.AGGREGATOR, AggregatorNode.NetworkSettings.DEFAULT,
          Role.CONTROL, ControlSettings.DEFAULT,
          Role.SHUFFLER, ShufflerSettings.DEFAULT);

  private RoleSettings() {}

  /** Throws {@link ConfigException} for a setting that a node would refuse. */
  static void checkSettings(NetworkConfig network) {
    DEFAULTS.forEach((role, defaults) -> {
      try {
        var _ = network.getSettings(role, defaults);
      } catch (ConfigException e) {
        throw new ConfigException("settings." + role.getLabel() + ": " + e.getMessage());
      }
    });
  }
}
