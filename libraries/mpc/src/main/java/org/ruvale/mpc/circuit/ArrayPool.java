package org.ruvale.mpc.circuit;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Free arrays by length, last in first out. Reused arrays reach the old generation once, so a young
 * collection does not copy the shares of running queries.
 */
public sealed class ArrayPool<T> permits SharedArrayPool {
  /** Lengths have this many significant bits, so that less than a fifth of an array is unused. */
  private static final int LENGTH_PRECISION = 3;

  private final IntFunction<T> createArray;
  private final ToIntFunction<T> getLength;
  private final long maxFreeLength;
  private final List<ArrayDeque<T>> freeArrays = new ArrayList<>();
  private long freeLength;
  private int evictedClass;

  ArrayPool(IntFunction<T> createArray, ToIntFunction<T> getLength, long maxFreeLength) {
    this.createArray = createArray;
    this.getLength = getLength;
    this.maxFreeLength = maxFreeLength;
  }

  /** Returns an array of at least {@code length} elements with arbitrary content. */
  public T allocate(int length) {
    T array = pollArray(getSizeClass(length));
    int shift = getShift(length);
    return array != null
        ? array
        : createArray.apply((((Math.max(8, length) - 1) >> shift) + 1) << shift);
  }

  /** Takes back an array that {@link #allocate} returned. */
  public void release(T array) {
    int length = getLength.applyAsInt(array);
    int sizeClass = getSizeClass(length);
    while (freeArrays.size() <= sizeClass) {
      freeArrays.add(new ArrayDeque<>(1));
    }
    freeArrays.get(sizeClass).addFirst(array);
    freeLength += length;
    while (freeLength > maxFreeLength) {
      evictedClass = (evictedClass + 1) % freeArrays.size();
      T evicted = freeArrays.get(evictedClass).pollLast();
      freeLength -= evicted == null ? 0 : getLength.applyAsInt(evicted);
    }
  }

  /** Removes all free arrays. */
  void drainArrays(Consumer<T> consumer) {
    freeArrays.forEach(arrays -> arrays.reversed().forEach(consumer));
    freeArrays.clear();
    freeLength = 0;
  }

  private static int getSizeClass(int length) {
    int shift = getShift(length);
    return (shift << (LENGTH_PRECISION - 1)) + ((Math.max(8, length) - 1) >> shift);
  }

  /** Takes arrays of up to twice the length, or each new shape of chunk would grow the pool. */
  @Nullable T pollArray(int sizeClass) {
    int endClass = Math.min(freeArrays.size(), sizeClass + (1 << (LENGTH_PRECISION - 1)) + 1);
    for (int index = sizeClass; index < endClass; index++) {
      T array = freeArrays.get(index).pollFirst();
      if (array != null) {
        freeLength -= getLength.applyAsInt(array);
        return array;
      }
    }
    return null;
  }

  private static int getShift(int length) {
    return Integer.SIZE - Integer.numberOfLeadingZeros(Math.max(8, length) - 1) - LENGTH_PRECISION;
  }
}
