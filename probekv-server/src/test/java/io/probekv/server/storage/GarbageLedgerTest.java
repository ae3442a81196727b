package io.probekv.server.storage;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class GarbageLedgerTest {
  private final GarbageLedger ledger = new GarbageLedger();

  @Test
  void fullMergeDiscardsTheErrorsOfEarlierEstimates() {
    ledger.addGarbage(1000, 10);
    ledger.releaseViews(10);
    GarbageLedger.Mark mark = ledger.createMark();
    ledger.addGarbage(50, 20);
    ledger.recordDroppedBytes(300);

    ledger.completeFullMerge(mark);
    ledger.releaseViews(20);

    assertThat(ledger.getGarbageBytes()).isEqualTo(50);
  }

  @Test
  void garbageThatAViewHasKeptCountsAgainOnceItIsClosed() {
    ledger.addGarbage(1000, 10);
    ledger.releaseViews(5);
    GarbageLedger.Mark mark = ledger.createMark();
    ledger.recordDroppedBytes(300);
    ledger.completeFullMerge(mark);

    ledger.releaseViews(5);
    assertThat(ledger.getGarbageBytes()).isZero();
    ledger.releaseViews(10);
    assertThat(ledger.getGarbageBytes()).isEqualTo(700);
  }
}
