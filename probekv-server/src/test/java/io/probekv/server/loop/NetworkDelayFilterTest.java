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

  @Test
  void packetGapFollowsTheQueueThatAllPeersShare() {
    assertThat(computeGapMicros(0, 0)).isLessThan(50);
    assertThat(computeGapMicros(0, 40_000)).isLessThan(50);
    assertThat(computeGapMicros(4000, 6000)).isBetween(3600L, 4400L);
    assertThat(computeGapMicros(50_000, 50_000)).isEqualTo(10_000);
  }

  /** Alternates the samples of two peers, after a period of congestion. */
  private static long computeGapMicros(long firstDelayMicros, long secondDelayMicros) {
    NetworkDelayFilter delays = new NetworkDelayFilter();
    long timeMicros = 0;
    for (int i = 0; i < 2000; i++) {
      timeMicros += 1000;
      long delayMicros = i % 2 == 0 ? firstDelayMicros : secondDelayMicros;
      delays.recordSample(i < 1000 ? 20_000 : delayMicros, timeMicros);
    }
    assertThat(delays.getPacketGapMicros(48, timeMicros + 1_000_000)).isZero();
    assertThat(delays.getPacketGapMicros(3, timeMicros)).as("gap of three servers").isZero();
    return delays.getPacketGapMicros(48, timeMicros);
  }
}
