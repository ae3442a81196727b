package io.probekv.core.shard.report;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.ContentionReport;
import io.probekv.protocol.Key;
import io.probekv.protocol.TxnId;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class ContentionHistoryTest {
  private static final long MINUTE_MS = 60_000;
  private static final Key MERCHANT = Key.of("merchant");

  private final ContentionHistory history = new ContentionHistory();

  @Test
  void reportIsKeptForAnHour() {
    history.advanceTime(1);
    history.addSample(createSample(MERCHANT, "settlement", 25));

    IntStream.rangeClosed(1, 60).forEach(minute -> history.advanceTime(1 + minute * MINUTE_MS));
    assertThat(history.listReports()).hasSize(1);

    history.advanceTime(1 + 61 * MINUTE_MS);
    assertThat(history.listReports()).isEmpty();
  }

  @Test
  void largestKeyOutlastsManyDistinctKeysWithinTheMemoryLimit() {
    for (int minute = 0; minute < 90; minute++) {
      history.advanceTime(1 + minute * MINUTE_MS);
      for (int index = 0; index < 1000; index++) {
        history.addSample(createSample(Key.of(minute + ":" + index + "x".repeat(4000)), "", 25));
        if (index % 10 == 0) {
          history.addSample(createSample(MERCHANT, "settlement", 25));
        }
      }
    }

    List<ContentionReport> reports = history.listReports();
    assertThat(reports.stream().mapToInt(report -> report.key().getBytes().length).sum())
        .isLessThan(3 << 20);
    ContentionReport largest = ContentionReport.mergeByKey(reports.stream()).get(0);
    assertThat(largest.key()).isEqualTo(MERCHANT);
    assertThat(largest.waitMs()).isEqualTo(61 * 100 * 25);
  }

  @Test
  void longBlockerDisplacesEarlierLabels() {
    for (int index = 0; index < 100; index++) {
      history.addSample(createSample(MERCHANT, "order " + index, 100));
    }
    for (int index = 0; index < 40; index++) {
      history.addSample(createSample(MERCHANT, "settlement", 25));
    }

    List<ContentionReport.Blocker> blockers = history.listReports().get(0).blockers();
    assertThat(blockers).hasSize(ContentionReport.MAX_BLOCKER_COUNT);
    assertThat(blockers.get(0).label()).isEqualTo("settlement");
    assertThat(blockers.get(0).waitMs()).isEqualTo(1000);
  }

  private static ContentionReport createSample(Key key, String label, long waitMs) {
    TxnId txnId = TxnId.parseText("2.0-5f3a9c1e7b2d4068-17");
    return new ContentionReport(
        key,
        waitMs,
        waitMs,
        0,
        1,
        0,
        0,
        List.of(new ContentionReport.Blocker(label, waitMs, 0, txnId, 0)));
  }
}
