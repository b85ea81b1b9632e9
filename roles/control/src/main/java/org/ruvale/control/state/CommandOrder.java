package org.ruvale.control.state;

import com.google.protobuf.UInt64Value;
import org.ruvale.error.ErrorCode;
import org.ruvale.wire.ControlRequest;

/**
 * Refuses a command that another change of its subject has overtaken. A sender that still waits
 * repeats it with a new index, so only an abandoned request is dropped.
 */
record CommandOrder(Transaction transaction) {
  void checkAndRecord(ControlRequest request, long logIndex) {
    if (!request.hasObservedIndex()) {
      return;
    }
    long changeIndex;
    if (request.hasCancelQuery()) {
      changeIndex =
          new QueryTable(transaction)
              .getQuery(request.getCancelQuery().getQueryId())
              .getAdmissionIndex();
    } else {
      String key = "command-order/" + ProjectCopies.findChangedProject(request).orElse("");
      changeIndex =
          transaction.findMessage(key, UInt64Value.parser()).map(UInt64Value::getValue).orElse(0L);
      transaction.putMessage(key, UInt64Value.of(logIndex));
    }
    Checks.checkState(
        changeIndex <= request.getObservedIndex(),
        ErrorCode.FENCED,
        "The command was sent at log index %d, before the change at index %d",
        request.getObservedIndex(),
        changeIndex);
  }
}
