package io.probekv.core.flow;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class PeerHealthTest {
  private final PeerHealth health = new PeerHealth();

  @Test
  void firstUnansweredRequestStartsTheTimeoutsAndAnAnswerEndsThem() {
    assertThat(health.isSuspected(5000)).isFalse();
    health.recordRequest(100, 5000);
    health.recordRequest(0, 5200);
    assertThat(health.isSuspected(5399)).isFalse();
    assertThat(health.isSuspected(5400)).isTrue();
    assertThat(health.isUnavailable(7099)).isFalse();
    assertThat(health.isUnavailable(7100)).isTrue();
    health.recordAnswer();
    assertThat(health.isUnavailable(9000)).isFalse();
    assertThat(health.tryStartProbe(3, 0, 9000)).isFalse();
  }

  @Test
  void peerIsUnavailableAfterTwoSecondsWithoutCongestion() {
    health.recordRequest(0, 5000);
    assertThat(health.isUnavailable(6999)).isFalse();
    assertThat(health.isUnavailable(7000)).isTrue();
  }

  @Test
  void backoffOf400SendersGivesAPeer200ProbesASecond() {
    health.recordRequest(0, 0);
    countProbes(0, 10_000);
    assertThat(400 * countProbes(10_000, 30_000) / 20).isEqualTo(200);
  }

  @Test
  void onlyTheFirstProbeCanBeExpedited() {
    health.recordRequest(0, 0);
    health.expediteProbe(0);
    assertThat(health.tryStartProbe(3, 0, 0)).isTrue();
    health.expediteProbe(1);
    assertThat(health.tryStartProbe(3, 0, 1)).isFalse();
  }

  @Test
  void repairBackoffPostponesOnlyRepeatedProbes() {
    health.recordRequest(0, 0);

    assertThat(health.tryStartProbe(3, 700, 150)).isTrue();
    assertThat(health.tryStartProbe(3, 700, 949)).isFalse();
    assertThat(health.tryStartProbe(3, 700, 950)).isTrue();
  }

  private long countProbes(long startMs, long endMs) {
    return LongStream.range(startMs, endMs).filter(ms -> health.tryStartProbe(400, 0, ms)).count();
  }
}
