package io.probekv.server.storage;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class DiskCongestionTest {
  private static final long NANOS_PER_MS = 1_000_000;
  private final DiskCongestion congestion = new DiskCongestion();
  private long nowNanos = -5_000 * NANOS_PER_MS;

  @Test
  void seriesOfSlowSyncsStopsBackgroundWritesWhichThenRecover() {
    recordSyncs(2000, 0.5);
    recordSyncs(3, 12);
    assertThat(congestion.computeAllowedShare(nowNanos)).isZero();

    recordSyncs(3000, 0.5);
    assertThat(congestion.computeAllowedShare(nowNanos)).isEqualTo(0.5);

    recordSyncs(3000, 0.5);
    assertThat(congestion.computeAllowedShare(nowNanos)).isEqualTo(1);
  }

  @Test
  void pausesOfTheCollectorAreNoCongestion() {
    for (int pause = 0; pause < 100; pause++) {
      recordSyncs(1000, 0.5);
      recordSyncs(1, 15);
      assertThat(congestion.computeAllowedShare(nowNanos)).isEqualTo(1);
    }
  }

  @Test
  void diskThatIsAlwaysSlowIsCongestedOnlyWhenItGetsSlower() {
    recordSyncs(1500, 10);
    assertThat(congestion.computeAllowedShare(nowNanos)).isEqualTo(1);

    recordSyncs(2, 100);
    assertThat(congestion.computeAllowedShare(nowNanos)).isZero();
  }

  private void recordSyncs(int count, double durationMs) {
    for (int i = 0; i < count; i++) {
      long startNanos = nowNanos;
      nowNanos += (long) (durationMs * NANOS_PER_MS);
      congestion.recordSync(startNanos, nowNanos);
    }
  }
}
