package org.ruvale.query.result;

import static com.google.common.base.Preconditions.checkArgument;

import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.ListIterator;
import org.ruvale.query.CompiledQuery;
import org.ruvale.query.disclosure.Mechanism;
import org.ruvale.query.disclosure.NoisyThresholds;
import org.ruvale.query.disclosure.Released;
import org.ruvale.query.plan.ModelFit;
import org.ruvale.query.plan.Plan;
import org.ruvale.query.plan.Release;

/** Splits a plan's output into the parts of its mechanism. */
final class OutputReader {
  private OutputReader() {}

  /**
   * What the aggregators released.
   *
   * @param parts for each part of the mechanism, one element for each group
   * @param separationFlags for each group, the flags of {@link Mechanism#separation}
   */
  record Output(List<List<Released>> parts, List<List<Boolean>> separationFlags) {}

  static Output readOutput(CompiledQuery query, long[] output) {
    Plan plan = query.plan();
    checkArgument(
        output.length == plan.getOutputLength(),
        "output has %s values, expected %s",
        output.length,
        plan.getOutputLength());
    List<Mechanism.Part> parts = query.mechanism().parts();
    List<List<Released>> released =
        parts.stream().<List<Released>>map(_ -> new ArrayList<>()).toList();
    var separationFlags = new ArrayList<List<Boolean>>();
    var thresholds = new NoisyThresholds(query.mechanism().parameters());
    LongBuffer words = LongBuffer.wrap(output, 0, plan.getReleasesLength());
    LongBuffer fitWords = LongBuffer.wrap(output).position(plan.getReleasesLength());
    while (words.hasRemaining()) {
      ListIterator<Release> releases = plan.releases().listIterator();
      for (int index = 0; index < parts.size(); index++) {
        double[] fit = readFit(plan, releases.nextIndex(), fitWords);
        Release release = releases.next();
        boolean passed = readFlag(words);
        long[] values = new long[release.statistics().size()];
        words.get(values);
        var flags = new ArrayList<Boolean>();
        while (flags.size() < parts.get(index).flagCount()) {
          releases.next();
          flags.add(readFlag(words));
        }
        released
            .get(index)
            .add(new Released(release, parts.get(index), thresholds, passed, values, flags, fit));
      }
      var groupFlags = new ArrayList<Boolean>();
      releases.forEachRemaining(_ -> groupFlags.add(readFlag(words)));
      separationFlags.add(groupFlags);
    }
    return new Output(released, separationFlags);
  }

  private static double[] readFit(Plan plan, int releaseIndex, LongBuffer words) {
    long[] bits =
        new long
            [plan.tabulation().fits().stream()
                .filter(fit -> fit.releaseIndex() == releaseIndex)
                .mapToInt(ModelFit::getOutputLength)
                .sum()];
    words.get(bits);
    return Arrays.stream(bits).mapToDouble(Double::longBitsToDouble).toArray();
  }

  private static boolean readFlag(LongBuffer words) {
    long flag = words.get();
    checkArgument(flag == 0 || flag == 1, "output has a threshold flag that is not 0 or 1");
    return flag == 1;
  }
}
