package org.ruvale.integration;

import com.google.crypto.tink.InsecureSecretKeyAccess;
import com.google.protobuf.ByteString;
import java.time.Instant;
import java.util.List;
import org.ruvale.admission.AdmittedPlans;
import org.ruvale.controlclient.AdmissionTickets;
import org.ruvale.controlclient.NetworkState;
import org.ruvale.query.CompiledQuery;
import org.ruvale.security.OrganizationKeys;
import org.ruvale.wire.AdmissionTicket;
import org.ruvale.wire.ControlQuery;
import org.ruvale.wire.ControlUpdate;

/** Issues the tickets that control would, from the sites' own keys. */
final class TestTickets {
  private TestTickets() {}

  static AdmissionTicket issueTicket(
      TestCluster cluster, ControlQuery query, CompiledQuery compiled) {
    List<String> sites = cluster.local.getNetwork().sites();
    ControlUpdate.Builder registers = ControlUpdate.newBuilder();
    for (String site : sites) {
      byte[] key =
          OrganizationKeys.read(cluster.local.getOrganizationKeyFile(site))
              .deriveKey("admission ticket")
              .toByteArray(InsecureSecretKeyAccess.get());
      registers
          .addRegistersBuilder()
          .setKey(AdmissionTickets.getRegisterKey(site))
          .setValue(ByteString.copyFrom(key));
    }
    return AdmissionTickets.issueTicket(
        AdmissionTickets.createClaims(
            query, AdmittedPlans.listColumnDigests(compiled), Instant.now()),
        sites,
        NetworkState.EMPTY.applyUpdate(registers.build()));
  }
}
