package org.ruvale.cluster.provision;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.Consumer;
import org.ruvale.protocol.config.ConfigException;
import org.ruvale.protocol.config.ConfigFiles;
import org.ruvale.protocol.config.NetworkConfig;
import org.ruvale.protocol.config.NetworkValidator;
import org.ruvale.protocol.config.Role;
import org.ruvale.protocol.security.PemFiles;

/** The directory of the organization that keeps the network description and the CA key. */
public record NetworkAuthority(Path directory) {
  public Path getNetworkFile() {
    return directory.resolve(Profiles.NETWORK_FILE);
  }

  /** Adds or renews a member, and returns the file of its new certificate. */
  public Path admitMember(MembershipRequest request, Duration validity) throws IOException {
    if (request.formatVersion() != MembershipRequest.FORMAT_VERSION) {
      throw new ConfigException(
          "the request has the unknown format_version " + request.formatVersion());
    }
    String certificate = new CertificateAuthority(directory).issueCertificate(request, validity);
    if (request.role() != Role.ADMIN) {
      editNetwork(editor -> editor.admitNode(request));
    }
    Path issuedDirectory = Files.createDirectories(directory.resolve("issued"));
    // The copy named by serial number stays, so that a replaced certificate can be revoked.
    String serialNumber = PemFiles.parseCertificate(certificate).getSerialNumber().toString(16);
    Files.writeString(
        issuedDirectory.resolve(request.name() + "." + serialNumber + ".pem"), certificate);
    return Files.writeString(issuedDirectory.resolve(request.name() + ".pem"), certificate);
  }

  /** Writes the next version of the description, which may still lack required members. */
  public void editNetwork(Consumer<NetworkEditor> change) {
    NetworkConfig current = ConfigFiles.read(getNetworkFile(), NetworkConfig.class);
    NetworkValidator.validateIncomplete(current);
    NetworkEditor editor = new NetworkEditor(current);
    change.accept(editor);
    ConfigFiles.write(getNetworkFile(), editor.build());
  }
}
