package io.probekv.core.collection;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class IdTableTest {
  private static final int BURST_COUNT = 100_000;

  private final IdTable<Integer> table = new IdTable<>();

  @Test
  void newObjectGetsAFreedId() {
    addObjects(200);
    table.removeObject(150);
    table.removeObject(3);

    assertThat(new int[] {table.addObject(0), table.addObject(0)})
        .containsExactlyInAnyOrder(3, 150);
    assertThat(table.addObject(0)).isEqualTo(201);
  }

  @Test
  void trimKeepsTheRemainingObjectOfABurstAndResetsAnEmptyTable() {
    for (int round = 0; round < 2; round++) {
      addObjects(BURST_COUNT);
      for (int id = 1; id < BURST_COUNT; id++) {
        table.removeObject(id);
      }
      table.trimObjects();

      assertThat(table.streamObjects()).containsExactly(-BURST_COUNT);
      assertThat(table.getObject(BURST_COUNT)).isEqualTo(-BURST_COUNT);
      table.removeObject(BURST_COUNT);
      table.trimObjects();
    }
  }

  /** Only a new or reset table assigns ascending ids from 1. */
  private void addObjects(int count) {
    for (int id = 1; id <= count; id++) {
      assertThat(table.addObject(-id)).isEqualTo(id);
    }
  }
}
