package org.ruvale.integration;

import com.google.crypto.tink.InsecureSecretKeyAccess;
import com.google.protobuf.ByteString;
import java.time.Instant;
import java.util.List;
import org.ruvale.protocol.admission.AdmittedPlans;
import org.ruvale.protocol.control.AdmissionTickets;
import org.ruvale.protocol.control.NetworkState;
import org.ruvale.protocol.security.OrganizationKeys;
import org.ruvale.protocol.wire.AdmissionTicket;
import org.ruvale.protocol.wire.ControlQuery;
import org.ruvale.protocol.wire.ControlUpdate;
import org.ruvale.query.CompiledQuery;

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
