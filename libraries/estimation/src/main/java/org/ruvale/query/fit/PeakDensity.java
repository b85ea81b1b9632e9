package org.ruvale.query.fit;

import java.util.Arrays;
import java.util.Comparator;
import java.util.PriorityQueue;

/**
 * Denoises a fine histogram. Each interval is a region of constant density. The window of bins that
 * most exceeds its region's density becomes a region of its own, while that excess is significant.
 */
final class PeakDensity {
  /** Noise alone reaches this in about one of ten histograms of 2,000 bins. */
  private static final double MIN_EXCESS_DEVIATIONS = 4.2;

  /** Each peak costs a unit about ten gates in each pass. Five years have 61 monthly visits. */
  private static final int MAX_PEAK_COUNT = 128;

  /** The bins from {@code from} to {@code to} that no later region has taken. */
  private static final class Region {
    final int from;
    final int to;
    int binCount;
    double total;

    Region(int from, int to, double total) {
      this.from = from;
      this.to = to;
      this.binCount = to - from;
      this.total = total;
    }
  }

  private record Window(Region region, int from, int to, double total, double deviations) {}

  private final double[] counts;
  private final double noiseVariance;
  private final Region[] regionByBin;
  private final PriorityQueue<Window> windows =
      new PriorityQueue<>(
          Comparator.comparingDouble(Window::deviations).reversed().thenComparingInt(Window::from));

  PeakDensity(double[] counts, double noiseDeviation) {
    this.counts = counts;
    noiseVariance = noiseDeviation * noiseDeviation;
    regionByBin = new Region[counts.length];
  }

  /** The intervals must cover all bins. {@code total} has less noise than the sum of its bins. */
  void addInterval(int from, int to, double total) {
    var region = new Region(from, to, total);
    Arrays.fill(regionByBin, from, to, region);
    findWindow(region);
  }

  double[] estimateDensity() {
    for (int peakCount = 0; peakCount < MAX_PEAK_COUNT && !windows.isEmpty(); peakCount++) {
      Window window = windows.remove();
      double total = Math.min(window.total, window.region.total);
      window.region.total -= total;
      window.region.binCount -= window.to - window.from;
      addInterval(window.from, window.to, total);
      findWindow(window.region);
    }
    return Arrays.stream(regionByBin).mapToDouble(x -> x.total / x.binCount).toArray();
  }

  private void findWindow(Region region) {
    double density = region.total / region.binCount;
    var best = new Window(region, 0, 0, 0, MIN_EXCESS_DEVIATIONS);
    for (int from = region.from; from < region.to; from++) {
      double total = 0;
      int end = Math.min(region.to, from + region.binCount / 2);
      for (int bin = from; bin < end && regionByBin[bin] == region; bin++) {
        total += counts[bin];
        int length = bin + 1 - from;
        double deviations =
            (total - length * density) / Math.sqrt(length * (noiseVariance + density + 1));
        if (deviations > best.deviations) {
          best = new Window(region, from, bin + 1, total, deviations);
        }
      }
    }
    if (best.to > 0) {
      windows.add(best);
    }
  }
}
