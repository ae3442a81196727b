package io.probekv.sim.deadlock;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import org.junit.jupiter.api.Test;

/** A call that waits for a permit gets {@code LOCK_TIMEOUT} only if its key is locked meanwhile. */
@SuppressWarnings("FutureReturnValueIgnored") // ScriptedTransaction records every reply.
class PermitTimeoutTest extends FullPoolFixture {
  PermitTimeoutTest() {
    fixture.lockTimeoutMs = 1000;
  }

  @Test
  void freeKeyGivesOverloaded() {
    assertErrorCode(requestLock(keys.get(5)), ErrorCode.OVERLOADED);
  }

  @Test
  void keyThatALaterRequestTookGivesOverloaded() {
    ScriptedTransaction waiter = requestLock(keys.get(5));
    fixture.simulator.runForMs(800);
    fixture.awaitGrant(beginExemptHolder().lockExclusive(keys.get(5)));
    holders.forEach(ScriptedTransaction::rollBack);
    assertErrorCode(waiter, ErrorCode.OVERLOADED);
  }

  @Test
  void keyThatIsLockedThroughoutGivesLockTimeout() {
    assertErrorCode(requestLock(keys.get(0)), ErrorCode.LOCK_TIMEOUT);
  }

  private ScriptedTransaction requestLock(Key key) {
    ScriptedTransaction waiter = beginTransaction();
    waiter.lockExclusive(key);
    return waiter;
  }

  private void assertErrorCode(ScriptedTransaction waiter, ErrorCode expected) {
    fixture.simulator.runUntil("the timeout", 1100, waiter::hasEnded);
    assertThat(waiter.getErrorCode()).isEqualTo(expected);
  }
}
