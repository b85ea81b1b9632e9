package org.ruvale.query.plan;

/**
 * How the aggregators hide the number of selected persons. They open it only plus a padding of
 * {@code offset} and discrete Laplace noise, modulo 2^width.
 *
 * @param overflowProbability the most with which a compaction may visibly fail
 */
public record CapacityNoise(double scale, long offset, int width, double overflowProbability) {}
