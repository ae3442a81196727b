package io.probekv.server.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class RelaySelectorTest {
  private final RelaySelector selector = new RelaySelector(id -> "a", new SplittableRandom(1));
  private long nowMs;

  @Test
  void moderateRateUsesRelaysOnlyForAMinuteAfterSaturation() {
    receiveTraffic(4000, 0.6, 10);
    assertThat(selector.isActive()).isFalse();
    receiveTraffic(4000, 1, 2);
    receiveTraffic(4000, 0.4, 50);
    assertThat(selector.isActive()).isTrue();
    receiveTraffic(4000, 0.4, 15);
    assertThat(selector.isActive()).isFalse();
  }

  @Test
  void saturationAtALowRateStartsNoRelays() {
    receiveTraffic(1000, 1, 10);
    assertThat(selector.isActive()).isFalse();
  }

  private void receiveTraffic(int messagesPerSecond, double utilization, int seconds) {
    for (int tick = 0; tick < seconds * 10; tick++) {
      nowMs += 100;
      for (int i = 0; i < messagesPerSecond / 10; i++) {
        selector.countCommitMessage();
        selector.recordReceived(1 + i % 50, 1 + i % 50, nowMs);
      }
      selector.recordUtilization(utilization, nowMs);
      selector.updateRelays(nowMs, 100);
    }
  }
}
