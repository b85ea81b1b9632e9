package org.ruvale.mpc.circuit;

import java.util.function.IntFunction;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** A thread-safe {@link ArrayPool}. */
public final class SharedArrayPool<T> extends ArrayPool<T> {
  /** Creates a pool whose free arrays have at most {@code maxFreeLength} elements in all. */
  public SharedArrayPool(
      IntFunction<T> createArray, ToIntFunction<T> getLength, long maxFreeLength) {
    super(createArray, getLength, maxFreeLength);
  }

  @Override
  public synchronized void release(T array) {
    super.release(array);
  }

  @Override
  synchronized @Nullable T pollArray(int sizeClass) {
    return super.pollArray(sizeClass);
  }
}
