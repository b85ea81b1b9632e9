package org.ruvale.control.state;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.ruvale.controlclient.ControlException;
import org.ruvale.controlclient.SitePolicies;
import org.ruvale.error.ErrorCode;
import org.ruvale.wire.ControlRegister;

/** Versioned compare-and-set values. {@link Permissions} decides who may access each key. */
record Registers(Transaction transaction) {
  private static final int MAX_KEY_BYTES = 512;
  private static final int MAX_VALUE_BYTES = 256 << 10;
  private static final String PREFIX = "register/";

  ControlRegister getRegister(String key) {
    return transaction
        .findMessage(PREFIX + key, ControlRegister.parser())
        .orElseGet(() -> ControlRegister.newBuilder().setKey(key).build());
  }

  List<ControlRegister> listRegisters(String keyPrefix) {
    return transaction.scanMessages(PREFIX + keyPrefix, ControlRegister.parser());
  }

  List<ControlRegister> writeRegisters(
      List<ControlRegister> writes, String caller, long leaseToken, long logIndex) {
    List<ControlRegister> written = new ArrayList<>();
    for (ControlRegister write : writes) {
      String key = write.getKey();
      Checks.checkSize("register key", write.getKeyBytes().size(), MAX_KEY_BYTES);
      Checks.checkSize("value of " + key, write.getValue().size(), MAX_VALUE_BYTES);
      if (key.startsWith(Permissions.LINKAGE_PREFIX)) {
        new LinkageLease(transaction).checkToken(caller, leaseToken);
      }
      long version = getRegister(key).getVersion();
      Checks.checkState(
          version == write.getVersion(),
          ErrorCode.CONFLICT,
          "Register %s has version %d, expected %d",
          key,
          version,
          write.getVersion());
      if (write.getValue().isEmpty()) {
        transaction.deleteMessage(PREFIX + key);
      } else {
        transaction.putMessage(PREFIX + key, write.toBuilder().setVersion(logIndex).build());
      }
      written.add(getRegister(key));
    }
    transaction.getUpdate().addAllRegisters(written);
    return written;
  }

  /** Writes a register that only control changes, of any size. */
  void putRegister(String key, ByteString value, long logIndex) {
    ControlRegister register =
        ControlRegister.newBuilder().setKey(key).setValue(value).setVersion(logIndex).build();
    transaction.putMessage(PREFIX + key, register);
    transaction.getUpdate().addRegisters(register);
  }

  /** Refuses a query of {@code project} if one of {@code sites} has declined that project. */
  void checkSitePolicies(String project, List<String> sites) {
    List<String> declining =
        sites.stream()
            .filter(site ->
                !SitePolicies.allowsProject(
                    SitePolicies.parsePolicy(
                        getRegister(SitePolicies.getRegisterKey(site)).getValue()),
                    project))
            .toList();
    if (!declining.isEmpty()) {
      throw new ControlException(
          ErrorCode.SITE_DECLINED,
          "Project %s is declined by %s. List the other sites under `sites`."
              .formatted(project, String.join(", ", declining)),
          declining);
    }
  }
}
