package org.ruvale.control.state;

import com.google.protobuf.StringValue;
import java.time.Duration;
import java.util.List;
import org.ruvale.controlclient.AuditEntries;
import org.ruvale.controlclient.ControlException;
import org.ruvale.wire.ControlEpochPin;
import org.ruvale.wire.ControlLogEntry;
import org.ruvale.wire.ControlPinEpoch;
import org.ruvale.wire.ControlProject;

/** Each project's pinned epoch. No renewal keeps one for longer than the network's limit. */
record EpochPins(Transaction transaction) {
  private static final String PREFIX = "epoch-pin/";

  ControlProject pinEpoch(ControlPinEpoch request, ControlLogEntry entry) {
    Projects projects = new Projects(transaction);
    ControlProject project = projects.getProject(request.getProject());
    if (request.getEpoch() == 0) {
      return removePin(project);
    }
    Checks.checkRequest(
        request.getDays() >= 1 && request.getDays() <= entry.getMaxPinDays(),
        "days is %d; this network allows 1 to %d, since a pinned epoch keeps withdrawn records",
        request.getDays(),
        entry.getMaxPinDays());
    EntryTimes.checkClocksAgree(entry);
    ControlEpochPin.Builder pin =
        ControlEpochPin.newBuilder()
            .setEpoch(request.getEpoch())
            .setCreatedAtMillis(entry.getTimeMillis())
            .setExpiresAtMillis(entry.getTimeMillis() + toMillis(request.getDays()));
    try {
      new Epochs(transaction).checkAdmissible(request.getEpoch());
    } catch (ControlException e) {
      if (project.getPin().getEpoch() != request.getEpoch()) {
        throw e;
      }
      pin.setCreatedAtMillis(project.getPin().getCreatedAtMillis());
    }
    long limitMillis = pin.getCreatedAtMillis() + toMillis(entry.getMaxPinDays());
    Checks.checkRequest(
        pin.getExpiresAtMillis() <= limitMillis,
        "The pin of epoch %d cannot be renewed beyond %s",
        request.getEpoch(),
        AuditEntries.formatTime(limitMillis));
    transaction.putMessage(PREFIX + project.getName(), StringValue.of(project.getName()));
    return projects.putProject(project.toBuilder().setPin(pin));
  }

  /** Sets a pin that a backup lacks, or removes the backup's if that epoch is not retained. */
  void recoverPin(ControlProject project, ControlEpochPin pin) {
    if (new Epochs(transaction).getIndex().getRetainedEpochsList().contains(pin.getEpoch())) {
      transaction.putMessage(PREFIX + project.getName(), StringValue.of(project.getName()));
      new Projects(transaction).putProject(project.toBuilder().setPin(pin));
    } else {
      removePin(project);
    }
  }

  List<ControlProject> listPinningProjects() {
    return transaction.scanMessages(PREFIX, StringValue.parser()).stream()
        .map(name -> new Projects(transaction).getProject(name.getValue()))
        .toList();
  }

  ControlProject removePin(ControlProject project) {
    transaction.deleteMessage(PREFIX + project.getName());
    return new Projects(transaction).putProject(project.toBuilder().clearPin());
  }

  private static long toMillis(int days) {
    return Duration.ofDays(days).toMillis();
  }
}
