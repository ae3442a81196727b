package io.probekv.core.collection;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RecordPoolTest {
  private static final int RECORD_BYTES = 16;

  private final RecordPool pool = new RecordPool(RECORD_BYTES);

  @Test
  void newRecordGetsTheLowestFreeId() {
    for (int id = 1; id <= 200; id++) {
      assertThat(pool.allocateRecord()).isEqualTo(id);
    }
    pool.freeRecord(150);
    pool.freeRecord(3);

    assertThat(pool.allocateRecord()).isEqualTo(3);
    assertThat(pool.allocateRecord()).isEqualTo(150);
    assertThat(pool.allocateRecord()).isEqualTo(201);
    assertThat(pool.getLong(RecordPool.NONE, 8)).isZero();
  }

  @Test
  void trimFreesThePagesOfABurstAndKeepsItsRemainingRecords() {
    int recordCount = 100_000;
    for (int round = 0; round < 2; round++) {
      for (int i = 0; i < recordCount; i++) {
        int id = pool.allocateRecord();
        pool.setLong(id, 8, -id);
      }
      for (int id = 1; id < recordCount; id++) {
        pool.freeRecord(id);
      }
      pool.trimPages();

      assertThat(pool.countAllocatedBytes()).isLessThan(2000L * RECORD_BYTES);
      assertThat(pool.streamIds()).containsExactly(recordCount);
      assertThat(pool.getLong(recordCount, 8)).isEqualTo(-recordCount);
      pool.freeRecord(recordCount);
      pool.trimPages();
    }
  }
}
