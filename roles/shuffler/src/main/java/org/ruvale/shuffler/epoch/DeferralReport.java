package org.ruvale.shuffler.epoch;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.ruvale.shuffler.epoch.MixPolicy.Candidate;

/** Tells administrators what each site's oldest deferred batch lacks. */
final class DeferralReport {
  private DeferralReport() {}

  /** Returns a line for each site that has {@code candidates} beside the {@code covered} ones. */
  static String describeDeferrals(
      PendingMix mix,
      List<List<Candidate>> candidates,
      List<List<Candidate>> covered,
      boolean awaitsFirstLoads)
      throws IOException {
    if (candidates.equals(covered)) {
      return "";
    }
    Backlog backlog = mix.backlog();
    if (awaitsFirstLoads) {
      return "The first loads wait for those of these sites, or for a site that is down: "
          + String.join(
              ", ",
              backlog.listIncludedSites().stream()
                  .filter(site -> backlog.getHead(site).getBatchCount() == 0)
                  .toList());
    }
    List<MixCounts> counts = new ArrayList<>(mix.countRecords());
    for (int site = 0; site < counts.size(); site++) {
      counts.set(site, counts.get(site).addCounts(MixPolicy.sumBatches(covered.get(site))));
    }
    MixPolicy policy = mix.createPolicy();
    List<String> lines = new ArrayList<>();
    for (int site = 0; site < counts.size(); site++) {
      List<Candidate> coveredBatches = covered.get(site);
      Optional<Candidate> oldest =
          candidates.get(site).stream()
              .filter(batch -> !coveredBatches.contains(batch))
              .findFirst();
      if (oldest.isPresent()) {
        long recordCount = oldest.get().counts().recordCount();
        OptionalLong missingCount = policy.countMissingCover(counts, site, recordCount);
        lines.add(
            "The oldest deferred batch of %s adds or corrects %d records. %s"
                .formatted(
                    backlog.listSites().get(site),
                    recordCount,
                    missingCount.isEmpty()
                        ? "No records of other sites can cover it."
                        : "Before one cut, other sites must have %d more new records acknowledged; corrections and deferred batches do not count."
                            .formatted(missingCount.getAsLong())));
      }
    }
    return String.join("\n", lines);
  }
}
