package org.ruvale.verification.bench;

import com.google.common.collect.Iterables;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.ruvale.config.NetworkConfig;
import org.ruvale.node.TaskGroup;
import org.ruvale.verification.evaluation.LinkReader;
import org.ruvale.verification.evaluation.Oracles;
import org.ruvale.verification.oracle.EpochLinks;
import org.ruvale.verification.oracle.ExpectedResult;
import org.ruvale.verification.oracle.Oracle;

/** Collects released answers with their epochs' layouts, and compares them with the oracle. */
final class AnswerChecker {
  /** An expanded epoch takes 8 bytes for each record. */
  private static final int CONCURRENT_EPOCH_COUNT = 4;

  private final LinkReader links;
  private final Map<Long, LinkReader.Snapshot> snapshots = new TreeMap<>();
  private final List<ReleasedAnswer> answers = new ArrayList<>();

  private record Verdict(boolean correct, long unitCount) {}

  AnswerChecker(LinkReader links) {
    this.links = links;
  }

  /** Keeps the released answers, and fetches their layouts while the epochs are retained. */
  void addAnswers(List<ReleasedAnswer> newAnswers) throws IOException {
    for (ReleasedAnswer answer : newAnswers) {
      answers.add(answer);
      if (!snapshots.containsKey(answer.epoch())) {
        snapshots.put(answer.epoch(), links.readSnapshot(answer.epoch()));
      }
    }
  }

  BenchReport.Check checkAnswers(Workspace workspace, NetworkConfig network)
      throws IOException, InterruptedException {
    long start = System.nanoTime();
    long personCount = workspace.getState().population().personCount();
    try (Oracle oracle =
        Oracles.createOracle(workspace.getDirectory(), network.sites(), network.dictionary())) {
      for (String site : network.sites()) {
        oracle.setRowOrder(site, LinkReader.getRowOrderFile(workspace.getDirectory(), site));
      }
      network.sites().parallelStream()
          .forEach(site -> oracle.addBatch(site, workspace.getSiteFile(site)));
      workspace
          .getState()
          .batches()
          .forEach(batch -> oracle.addBatch(batch.site(), workspace.getBatchFile(batch)));
      for (var group : Iterables.partition(snapshots.values(), CONCURRENT_EPOCH_COUNT)) {
        for (EpochLinks epoch :
            TaskGroup.mapConcurrently(group, group.size(), LinkReader.Snapshot::expandLinks)) {
          oracle.addEpoch(epoch);
        }
      }
      oracle.prepareRecords();
      System.err.printf(
          "The oracle has %d epochs after %.0f s%n",
          snapshots.size(), BenchReport.getSecondsSince(start));
      // One statement does not keep every core busy.
      int concurrency = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 6);
      List<Verdict> verdicts =
          TaskGroup.mapConcurrently(answers, concurrency, answer -> checkAnswer(oracle, answer));
      return new BenchReport.Check(
          answers.size(),
          (int) verdicts.stream().filter(verdict -> !verdict.correct()).count(),
          snapshots.size(),
          BenchReport.roundFigure(BenchReport.getSecondsSince(start)),
          timePlaintextQueries(oracle),
          BenchReport.Distribution.summarizeValues(
              verdicts.stream().mapToDouble(verdict -> 100.0 * verdict.unitCount() / personCount)));
    }
  }

  private static Verdict checkAnswer(Oracle oracle, ReleasedAnswer answer) {
    ExpectedResult expected = oracle.evaluateQuery(answer.query(), answer.epoch());
    List<String> mismatches = expected.findMismatches(answer.body());
    if (!mismatches.isEmpty()) {
      System.err.printf(
          "WRONG ANSWER at epoch %d, with %d differences:%n%s%n%s%n",
          answer.epoch(),
          mismatches.size(),
          String.join("\n", mismatches.subList(0, Math.min(5, mismatches.size()))),
          answer.query());
    }
    return new Verdict(
        mismatches.isEmpty(),
        expected.listGroups().stream().mapToLong(ExpectedResult.GroupCounts::count).sum());
  }

  /** Times the first query of each class again, alone. */
  private Map<String, Double> timePlaintextQueries(Oracle oracle) {
    Map<String, Double> seconds = new TreeMap<>();
    for (ReleasedAnswer answer : answers) {
      if (!seconds.containsKey(answer.queryClass())) {
        long start = System.nanoTime();
        oracle.evaluateQuery(answer.query(), answer.epoch());
        seconds.put(
            answer.queryClass(), BenchReport.roundFigure(BenchReport.getSecondsSince(start)));
      }
    }
    return seconds;
  }
}
