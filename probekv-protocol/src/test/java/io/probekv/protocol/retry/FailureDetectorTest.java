package io.probekv.protocol.retry;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class FailureDetectorTest {
  private static final int TICK_MS = 25;

  private final FailureDetector detector =
      new FailureDetector(new FailureDetector.Settings(TICK_MS, 175, 10_000, 300));

  @Test
  void steadyPeerIsProbedAndThenSuspectedOnlyAfterTwoWindows() {
    receiveInput(19_975, TICK_MS, 0);
    assertThat(detector.getTimeoutMs()).isEqualTo(FailureDetector.NO_TIMEOUT);
    receiveInput(TICK_MS, TICK_MS, 0);
    assertThat(detector.needsProbe()).isFalse();

    runTicks(150);
    assertThat(detector.needsProbe()).isTrue();
    assertThat(detector.isSuspected()).isFalse();
    runTicks(TICK_MS);
    assertThat(detector.isSuspected()).isTrue();
    detector.recordInput(175);
    assertThat(detector.isSuspected()).isFalse();
  }

  @Test
  void peerThatSendsOnlyHeartbeatsIsNeitherProbedNorSuspected() {
    receiveInput(60_000, 50, 50);
    runTicks(5000);
    assertThat(detector.needsProbe()).isFalse();
    assertThat(detector.isSuspected()).isFalse();
  }

  @Test
  void silenceLengthensTheTimeoutAtOnceAndForAtLeastOneWindow() {
    receiveInput(29_000, TICK_MS, 0);
    receiveInput(TICK_MS, TICK_MS, 80);
    assertThat(detector.getTimeoutMs()).isEqualTo(335);
    receiveInput(10_000, TICK_MS, 0);
    assertThat(detector.getTimeoutMs()).isEqualTo(335);
    receiveInput(10_000, TICK_MS, 0);
    assertThat(detector.getTimeoutMs()).isEqualTo(175);
  }

  @Test
  void extensionLengthensTheTimeoutUntilTheDetectorIsDisabled() {
    receiveInput(20_000, TICK_MS, 0);
    detector.tick(false, 100);
    assertThat(detector.getTimeoutMs()).isEqualTo(275);
    detector.tick(false, 351);
    assertThat(detector.getTimeoutMs()).isEqualTo(FailureDetector.NO_TIMEOUT);
  }

  @Test
  void falseSuspicionDisablesTheDetectorForTenMinutes() {
    receiveInput(20_000, TICK_MS, 0);
    runTicks(300);
    receiveInput(590_000, TICK_MS, 0);
    assertThat(detector.getTimeoutMs()).isEqualTo(FailureDetector.NO_TIMEOUT);
    receiveInput(10_000, TICK_MS, 0);
    assertThat(detector.getTimeoutMs()).isEqualTo(175);
  }

  @Test
  void anotherPartysSuspicionNeedsTheMinimumTimeout() {
    runTicks(150);
    detector.recordSuspicion();
    assertThat(detector.isSuspected()).isFalse();
    runTicks(TICK_MS);
    detector.recordSuspicion();
    assertThat(detector.isSuspected()).isTrue();
  }

  @Test
  void outageIsNoFalseSuspicion() {
    receiveInput(20_000, TICK_MS, 0);
    runTicks(5000);
    detector.recordInput(5000);
    receiveInput(25_000, TICK_MS, 0);
    assertThat(detector.getTimeoutMs()).isEqualTo(175);
  }

  @Test
  void silenceCountsOnlyWhileInputIsExpected() {
    receiveInput(20_000, TICK_MS, 0);
    for (int i = 0; i < 100; i++) {
      detector.tick(false, 0);
    }
    assertThat(detector.needsProbe()).isFalse();
  }

  private void receiveInput(long durationMs, long intervalMs, long endedGapMs) {
    for (long elapsedMs = 0; elapsedMs < durationMs; elapsedMs += intervalMs) {
      detector.recordInput(endedGapMs);
      runTicks(intervalMs);
    }
  }

  private void runTicks(long durationMs) {
    for (long elapsedMs = 0; elapsedMs < durationMs; elapsedMs += TICK_MS) {
      detector.tick(true, 0);
    }
  }
}
