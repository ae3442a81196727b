package io.probekv.core.replication.context;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class FollowerRankingTest {
  private final FollowerRanking ranking = new FollowerRanking();
  private long nowMs;

  @Test
  void leadersAgreeWhateverTheOrderOfTheirFollowers() {
    assertThat(ranking.chooseFollower(3, 2, nowMs)).isEqualTo(2);
    assertThat(ranking.chooseFollower(2, 3, nowMs)).isEqualTo(2);
  }

  @Test
  void preferredFollowerIsReplacedOnlyByAClearlyFasterOne() {
    assertThat(recordSamples(5000, 4000, 5000)).isEqualTo(2);
    assertThat(recordSamples(5000, 5000, 4000)).isEqualTo(2);
    assertThat(recordSamples(5000, 5000, 3000)).isEqualTo(3);
  }

  @Test
  void burstOfSamplesCountsOnlyForItsDuration() {
    recordSamples(5000, 4000, 5000);
    for (int i = 0; i < 10_000; i++) {
      ranking.recordLatency(2, nowMs * 1000 + i, 20_000);
    }
    assertThat(ranking.chooseFollower(2, 3, nowMs)).isEqualTo(2);
  }

  /** Samples followers 2 and 3 at each tick, and returns the last choice. */
  private int recordSamples(long durationMs, long secondLatencyMicros, long thirdLatencyMicros) {
    int chosenId = 0;
    for (long elapsedMs = 0; elapsedMs < durationMs; elapsedMs += Timeouts.TICK_MS) {
      nowMs += Timeouts.TICK_MS;
      ranking.recordLatency(2, nowMs * 1000, secondLatencyMicros);
      ranking.recordLatency(3, nowMs * 1000, thirdLatencyMicros);
      chosenId = ranking.chooseFollower(2, 3, nowMs);
    }
    return chosenId;
  }
}
