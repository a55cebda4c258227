package io.epochlog.connector.kafka.source.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ArrayPoolTest {
  private static final int LENGTH = 200_000;

  private final ArrayPool pool = new ArrayPool(1 << 20);

  @Test
  void lendsAReturnedArrayOnceAndAnAbandonedOneNever() {
    byte[] array = pool.borrowArray(LENGTH);
    pool.returnArray(array);
    pool.returnArray(array);
    assertThat(pool.borrowArray(LENGTH)).isSameAs(array);
    assertThat(pool.borrowArray(LENGTH)).isNotSameAs(array);

    pool.abandonArray(array);
    pool.returnArray(array);
    assertThat(pool.borrowArray(LENGTH)).isNotSameAs(array);
  }

  @Test
  void allocatesTheExactLengthBeyondItsCapacity() {
    byte[] first = pool.borrowArray(LENGTH);
    for (int index = 1; index < 4; index++) {
      assertThat(pool.borrowArray(LENGTH)).hasSize(256 << 10);
    }
    assertThat(pool.borrowArray(LENGTH)).hasSize(LENGTH);

    pool.abandonArray(first);
    assertThat(pool.borrowArray(LENGTH)).hasSize(256 << 10);
  }
}
