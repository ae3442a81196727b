package io.probekv.core.flow;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ReportedDelayTest {
  private final ReportedDelay delay = new ReportedDelay(50_000);

  @Test
  void serverOfASmallClusterCountsFullyUntilItsReportExpires() {
    recordIdleServers(6);
    delay.recordReport(1, 20_000, 0);
    assertThat(delay.getDelayMicros(79_999)).isEqualTo(20_000);
    assertThat(delay.getDelayMicros(80_000)).isZero();
  }

  @Test
  void stalledServerAmong400CountsLessThanAHotOne() {
    recordIdleServers(400);
    delay.recordReport(1, 5_000_000, 0);
    assertThat(delay.getDelayMicros(0)).isLessThan(15_000);
    for (int i = 0; i < 1000; i++) {
      delay.recordReport(2, 100_000, 0);
    }
    assertThat(delay.getDelayMicros(0)).isEqualTo(50_000);
  }

  private void recordIdleServers(int serverCount) {
    for (int i = 0; i < 40_000; i++) {
      delay.recordReport(1 + i % serverCount, 0, 0);
    }
  }
}
