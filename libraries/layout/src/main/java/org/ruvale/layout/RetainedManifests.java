package org.ruvale.layout;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.ruvale.controlclient.ControlClient;
import org.ruvale.controlclient.EpochNumber;
import org.ruvale.wire.LayoutManifest;

/** The layout manifests of the retained epochs, each read from control once. Not thread-safe. */
public final class RetainedManifests {
  private final ControlClient control;
  private final Map<EpochNumber, LayoutManifest> manifestsByEpoch = new HashMap<>();

  public RetainedManifests(ControlClient control) {
    this.control = control;
  }

  /** Throws a {@code ControlException} if an epoch that was not read before has expired. */
  public List<LayoutManifest> readManifests(List<EpochNumber> retainedEpochs) throws IOException {
    manifestsByEpoch.keySet().retainAll(Set.copyOf(retainedEpochs));
    for (EpochNumber number : retainedEpochs) {
      if (!manifestsByEpoch.containsKey(number)) {
        manifestsByEpoch.put(number, LayoutReader.parseManifest(control.getEpoch(number)));
      }
    }
    return List.copyOf(manifestsByEpoch.values());
  }
}
