package org.ruvale.mpc.circuit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ArrayPoolTest {
  private static final int MAX_FREE_LENGTH = 20_000;

  @Test
  void arraysHaveOneOwnerAndFreeArraysAreBounded() {
    var pool = new ArrayPool<long[]>(long[]::new, array -> array.length, MAX_FREE_LENGTH);
    Random random = new Random(1);
    List<long[]> allocated = new ArrayList<>();
    for (int step = 0; step < 5_000; step++) {
      if (allocated.isEmpty() || random.nextBoolean()) {
        int length = random.nextInt(1 << random.nextInt(14));
        long[] array = pool.allocate(length);
        assertThat(array.length).isGreaterThanOrEqualTo(length);
        assertThat(allocated).allSatisfy(other -> assertThat(other).isNotSameAs(array));
        allocated.add(array);
      } else {
        pool.release(allocated.remove(random.nextInt(allocated.size())));
      }
    }
    allocated.forEach(pool::release);
    List<long[]> free = new ArrayList<>();
    pool.drainArrays(free::add);
    assertThat(free.stream().mapToInt(array -> array.length).sum()).isBetween(1, MAX_FREE_LENGTH);
  }

  @Test
  void planePoolReturnsItsArraysWhenClosed() {
    long[] array;
    try (PlanePool pool = PlanePool.acquire()) {
      array = pool.allocate(3_000_000);
      pool.release(array);
    }
    try (PlanePool pool = PlanePool.acquire()) {
      assertThat(pool.allocate(3_000_000)).isSameAs(array);
    }
  }
}
