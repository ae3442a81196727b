package io.probekv.server.loop;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class NetworkDelayFilterTest {
  private final NetworkDelayFilter filter = new NetworkDelayFilter();
  private long nowMicros = 1_000_000;

  @Test
  void standingQueueIsReportedUntilOneRoundTripIsFast() {
    recordSamples(100, 30_000);
    assertThat(filter.getDelayMicros(nowMicros)).isEqualTo(15_000);
    filter.recordSample(1000, nowMicros);
    assertThat(filter.getDelayMicros(nowMicros)).isZero();
  }

  @Test
  void slowPeerIsIgnored() {
    recordSamples(100, 300_000, 0);
    assertThat(filter.getDelayMicros(nowMicros)).isZero();
  }

  @Test
  void singlePauseIsIgnored() {
    recordSamples(100, 0);
    nowMicros += 400_000;
    recordSamples(5, 400_000);
    assertThat(filter.getDelayMicros(nowMicros)).isZero();
  }

  @Test
  void estimateExpiresWithoutSamples() {
    recordSamples(100, 30_000);
    assertThat(filter.getDelayMicros(nowMicros + 500_000)).isZero();
  }

  private void recordSamples(int durationMs, long... delaysMicros) {
    for (int i = 0; i < durationMs; i++) {
      nowMicros += 1000;
      for (long delayMicros : delaysMicros) {
        filter.recordSample(delayMicros, nowMicros);
      }
    }
  }
}
