package org.ruvale.control.state;

import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.ruvale.config.Role;
import org.ruvale.controlclient.BatchStates;
import org.ruvale.controlclient.EpochSchedule;
import org.ruvale.controlclient.ErasureRegisters;
import org.ruvale.controlclient.EventTypes;
import org.ruvale.controlclient.Restores;
import org.ruvale.security.Principal;
import org.ruvale.wire.ControlRegister;
import org.ruvale.wire.ControlRequest;
import org.ruvale.wire.LedgerJournalEntry;

/** What each role may ask of control. {@link Visibility} filters the answers. */
public final class Permissions {
  static final String LINKAGE_PREFIX = "linkage/";
  private static final String SITES_PREFIX = "sites/";
  private static final Pattern SITE_PUBLIC_KEY = Pattern.compile("site/[^/]+/public/.*");

  /** A standby register has the site's row count, which gateways and other sites must not see. */
  private static final Set<Role> WATERMARK_READERS =
      Set.of(Role.SHUFFLER, Role.AGGREGATOR, Role.ADMIN);

  private Permissions() {}

  /** Returns whether {@code request} changes the state, and so needs a log entry. */
  public static boolean isCommand(ControlRequest request) {
    return request.getOperationCase().getNumber() < ControlRequest.GET_POSITION_FIELD_NUMBER;
  }

  public static boolean isAllowed(Principal caller, ControlRequest request) {
    Role role = caller.role();
    if (role == Role.LINKER || (role == Role.CONTROL && !request.hasReportWitness())) {
      return false;
    }
    return switch (request.getOperationCase()) {
      case GET_POSITION, GET_STATE, GET_EPOCH, LIST_EPOCHS -> true;
      case COMMIT_BATCH -> isReplicaOf(caller, request.getCommitBatch().getSite());
      case FIND_BATCH -> isReplicaOf(caller, request.getFindBatch().getSite());
      case LIST_BATCHES ->
          role == Role.SHUFFLER
              || role == Role.AGGREGATOR
              || isReplicaOf(caller, request.getListBatches().getSite());
      case ACQUIRE_LEASE -> role == Role.SHUFFLER;
      case PUBLISH_EPOCH ->
          role == Role.SHUFFLER
              && mayWriteRegisters(caller, request.getPublishEpoch().getRegisterWritesList());
      case WRITE_REGISTERS ->
          mayWriteRegisters(caller, request.getWriteRegisters().getWritesList());
      case GET_REGISTER -> mayReadRegister(caller, request.getGetRegister());
      case CREATE_PROJECT,
          RAISE_BUDGET,
          EXHAUST_BUDGET,
          ADD_TOKEN,
          REVOKE_TOKENS,
          PIN_EPOCH,
          GET_PROJECT ->
          role == Role.ADMIN;
      case AUTHENTICATE,
          ADMIT_QUERY,
          PREVIEW_QUERY,
          ADOPT_QUERY,
          DEBIT_QUERY,
          REFUND_QUERY,
          STORE_RESULT ->
          role == Role.GATEWAY;
      case LIST_PROJECTS -> role == Role.ADMIN || role == Role.SITE;
      case LIST_QUERIES -> role == Role.GATEWAY || role == Role.ADMIN || role == Role.SITE;
      case CANCEL_QUERY, LIST_OPEN_QUERIES -> role == Role.GATEWAY || role == Role.ADMIN;
      case GET_QUERY -> role != Role.SHUFFLER;
      case ADVANCE_RESTORE -> role == Role.ADMIN;
      case REPORT_WITNESS -> role == Role.CONTROL || role == Role.ADMIN;
      case GET_LAST_INDEX -> role == Role.AGGREGATOR || role == Role.GATEWAY || role == Role.ADMIN;
      case RECOVER_QUERY ->
          role == Role.GATEWAY
              || (role == Role.AGGREGATOR && request.getRecoverQuery().getResult().isEmpty())
              || (role == Role.ADMIN && isRestriction(request.getRecoverQuery()));
      case REPORT_RESTORE, REPORT_RESET -> role != Role.ADMIN;
      case EXPIRE, OPERATION_NOT_SET -> false;
    };
  }

  /** A recovered grant ignores the period's cap, so an administrator may send only a spent one. */
  private static boolean isRestriction(LedgerJournalEntry entry) {
    return entry.hasProject()
        && entry.getProject().getTotal().equals(entry.getProject().getExhaustedTotal());
  }

  static boolean mayReadRegister(Principal caller, String key) {
    return mayWriteRegister(caller, key)
        || key.startsWith("network/")
        || (caller.role() == Role.ADMIN && key.equals(EpochSchedule.DEFERRAL_REPORT_KEY))
        || (caller.role() == Role.SITE
            && key.equals(ErasureRegisters.getCompletionKey(caller.organization())))
        || (caller.role() == Role.GATEWAY && key.equals(EventTypes.REGISTER_KEY))
        || (key.startsWith(Restores.PROJECT_PREFIX)
            && (caller.role() == Role.AGGREGATOR || caller.role() == Role.GATEWAY))
        || (caller.role() == Role.SHUFFLER && key.startsWith(SITES_PREFIX))
        || mayReadSiteStatus(caller, key)
        || (WATERMARK_READERS.contains(caller.role()) && SITE_PUBLIC_KEY.matcher(key).matches());
  }

  private static boolean mayReadSiteStatus(Principal caller, String key) {
    return key.startsWith(BatchStates.REGISTER_PREFIX)
        && (caller.role() == Role.GATEWAY
            || caller.role() == Role.ADMIN
            || isReplicaOf(caller, key.substring(BatchStates.REGISTER_PREFIX.length())));
  }

  static boolean isReplicaOf(Principal caller, String site) {
    return caller.role() == Role.SITE && caller.organization().equals(site);
  }

  private static boolean mayWriteRegisters(Principal caller, List<ControlRegister> writes) {
    return writes.stream().allMatch(write -> mayWriteRegister(caller, write.getKey()));
  }

  private static boolean mayWriteRegister(Principal caller, String key) {
    return switch (caller.role()) {
      case SITE ->
          key.startsWith(SITES_PREFIX) || key.startsWith("site/" + caller.organization() + "/");
      case SHUFFLER -> key.startsWith(LINKAGE_PREFIX);
      case AGGREGATOR ->
          key.startsWith("aggregators/")
              || key.startsWith("aggregator/" + caller.organization() + "/");
      case LINKER, CONTROL, GATEWAY, ADMIN -> false;
    };
  }
}
