package io.probekv.deadlock;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.core.txn.TxnSettings;
import io.probekv.protocol.ErrorCode;
import org.junit.jupiter.api.Test;

class CycleLimitTest {
  private final DeadlockFixture fixture = new DeadlockFixture(1, DeadlockFixture.FAST_LINK_MS);

  @Test
  void ringOf2048LosesItsYoungestMember() {
    assertThat(new Ring(fixture, 2048, DeadlockFixture.SERVER_COUNT).measureResolutionMs(0))
        .isLessThan(2000);
  }

  @Test
  void ringOf4096EndsInLockTimeout() {
    fixture.lockTimeoutMs = TxnSettings.DEFAULT.lockTimeoutMs();
    Ring ring = new Ring(fixture, 4096, DeadlockFixture.SERVER_COUNT);
    ring.startChain();
    fixture.simulator.runForMs(1000);
    ring.closeCycle();
    assertThat(fixture.awaitErrorCodes(ring.members)).containsOnly(null, ErrorCode.LOCK_TIMEOUT);
    fixture.assertNoLeaks();
  }
}
