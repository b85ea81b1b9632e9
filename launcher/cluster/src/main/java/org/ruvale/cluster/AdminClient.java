package org.ruvale.cluster;

import com.google.common.collect.Maps;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.ruvale.client.Profile;
import org.ruvale.cluster.provision.NodeDirectory;
import org.ruvale.cluster.provision.Profiles;
import org.ruvale.config.ConfigException;
import org.ruvale.config.NetworkConfig;
import org.ruvale.controlclient.Budget;
import org.ruvale.controlclient.ControlClient;
import org.ruvale.controlclient.EpochSchedule;
import org.ruvale.controlclient.NetworkState;
import org.ruvale.controlclient.ProjectClient;
import org.ruvale.controlclient.WitnessFile;
import org.ruvale.rpc.RpcChannels;
import org.ruvale.security.TlsIdentity;
import org.ruvale.wire.ControlWatermark;

/**
 * A connection to the network with the administrator's certificate of a profile or local cluster.
 */
public final class AdminClient implements AutoCloseable {
  private final Profile profile;
  private final NetworkConfig network;
  private final RpcChannels channels;
  private final ControlClient control;

  public AdminClient(Profile profile) {
    this.profile = profile;
    Path directory = profile.directory();
    if (!hasCertificate(profile)) {
      throw new ConfigException(
          "this command needs an administrator's profile; "
              + directory
              + " has no "
              + NodeDirectory.CERTIFICATE_FILE);
    }
    NetworkConfig description = NetworkConfig.read(directory.resolve(Profiles.NETWORK_FILE));
    network = description;
    channels =
        new RpcChannels(
            new TlsIdentity(
                directory.resolve(NodeDirectory.CERTIFICATE_FILE),
                directory.resolve(NodeDirectory.PRIVATE_KEY_FILE),
                () -> description));
    control = ControlClient.create(() -> description, channels, null);
  }

  public static boolean hasCertificate(Profile profile) {
    return Files.exists(profile.directory().resolve(NodeDirectory.CERTIFICATE_FILE));
  }

  public NetworkConfig getNetwork() {
    return network;
  }

  public RpcChannels getChannels() {
    return channels;
  }

  public ControlClient getControl() {
    return control;
  }

  /** Compares control's log with the profile's witness, and then advances that. */
  public void renewWitness() {
    new WitnessFile(profile.directory().resolve(WitnessFile.DEFAULT_NAME), network::caCertificate)
        .renewWitness(control);
  }

  public ProjectClient getProjects() {
    return new ProjectClient(control);
  }

  public ProjectRestrictions getRestrictions() {
    return new ProjectRestrictions(profile.directory().resolve("restrictions"), getProjects());
  }

  /** Creates a project, and saves a token for it in the profile. */
  public void createProject(String project, BigDecimal epsilon, BigDecimal delta)
      throws IOException {
    createProject(project, new Budget(epsilon, delta), false);
  }

  /** The same; with {@code usesRho}, the project accounts in zCDP. */
  public void createProject(String project, Budget total, boolean usesRho) throws IOException {
    getProjects().createProject(project, total, usesRho);
    profile.saveProjectToken(project, getProjects().createToken(project, "admin"));
  }

  public EpochSchedule readSchedule() {
    return new EpochSchedule(network, control.readState());
  }

  /** Waits until an epoch contains every batch committed so far, and returns its number. */
  public long waitUntilPublished(Duration timeout) throws IOException {
    return waitUntilPublished(
        Maps.transformValues(control.readState().heads(), ControlWatermark::getBatchCount),
        timeout);
  }

  /** Waits until an epoch contains the first {@code batchCountsBySite} batches of each site. */
  long waitUntilPublished(Map<String, Long> batchCountsBySite, Duration timeout)
      throws IOException {
    return control
        .awaitState(state -> containsBatches(state, batchCountsBySite), timeout)
        .orElseThrow(() ->
            new IOException(
                "committed batches are unpublished after " + timeout.toSeconds() + " s"))
        .latestEpoch()
        .getNumber();
  }

  private boolean containsBatches(NetworkState state, Map<String, Long> batchCountsBySite) {
    EpochSchedule schedule = new EpochSchedule(network, state);
    return batchCountsBySite.entrySet().stream()
        .allMatch(site -> {
          ControlWatermark published = schedule.getPublished(site.getKey());
          return schedule.isExcluded(site.getKey())
              ? published.getExcluded() || published.getRowCount() == 0
              : !published.getExcluded()
                  && NetworkState.findFirstIncompleteBatch(published) >= site.getValue();
        });
  }

  @Override
  public void close() {
    control.close();
    channels.close();
  }
}
