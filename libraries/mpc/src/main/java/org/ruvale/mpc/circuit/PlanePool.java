package org.ruvale.mpc.circuit;

import org.ruvale.mpc.party.SharedPlane;

/**
 * Recycles the arrays of one thread's intermediate planes, so that they stay in its CPU cache. It
 * takes them from a pool that all threads share, and returns them when it is closed.
 */
public final class PlanePool implements AutoCloseable {
  /** Enough for the batches of the largest standard query, which are in flight together. */
  private static final long MAX_IDLE_WORDS =
      Math.min(512L << 20, Runtime.getRuntime().maxMemory() / 16) / Long.BYTES;

  /** Allocating a shorter array costs less than the shared pool's lock and a cache miss. */
  private static final int MIN_SHARED_WORDS = 256;

  private static final SharedArrayPool<long[]> SHARED_ARRAYS =
      new SharedArrayPool<>(long[]::new, array -> array.length, MAX_IDLE_WORDS);

  private final ArrayPool<long[]> arrays =
      new ArrayPool<>(
          length -> length < MIN_SHARED_WORDS ? new long[length] : SHARED_ARRAYS.allocate(length),
          array -> array.length,
          Long.MAX_VALUE);

  private PlanePool() {}

  public static PlanePool acquire() {
    return new PlanePool();
  }

  /** Returns an array of at least {@code length} words with arbitrary content. */
  public long[] allocate(int length) {
    return arrays.allocate(length);
  }

  /** Takes back an array that {@link #allocate} returned. */
  public void release(long[] array) {
    arrays.release(array);
  }

  public SharedPlane allocatePlane(int length) {
    return new SharedPlane(allocate(length), allocate(length));
  }

  public void release(SharedPlane plane) {
    release(plane.own());
    release(plane.previous());
  }

  @Override
  public void close() {
    arrays.drainArrays(array -> {
      if (array.length >= MIN_SHARED_WORDS) {
        SHARED_ARRAYS.release(array);
      }
    });
  }
}
