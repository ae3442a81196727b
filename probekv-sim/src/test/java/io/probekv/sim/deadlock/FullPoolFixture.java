package io.probekv.sim.deadlock;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.Key;
import io.probekv.protocol.client.Reply;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Six congested keys of shard 2 get four permits from shard 1. Each test starts with all of them in
 * use.
 */
abstract class FullPoolFixture {
  final DeadlockFixture fixture = DeadlockFixture.createWithFixedLeaders(1);
  final List<Key> keys = new ArrayList<>();
  final List<ScriptedTransaction> holders = new ArrayList<>();
  final Key plainKey = fixture.cluster.findKey(3, "plain");
  final ScriptedTransaction deferred;
  final CompletableFuture<Reply> deferredRead;

  FullPoolFixture() {
    ScriptedTransaction deep = fixture.beginHolder(Key.of("first"));
    fixture.awaitGrant(deep.lockExclusive(Key.of("second")));
    for (int i = 0; i < 6; i++) {
      keys.add(fixture.cluster.findKey(2, "wallet" + i));
      fixture.awaitGrant(deep.lockExclusive(keys.get(i)));
    }
    deep.rollBack();
    for (Key key : keys.subList(0, 4)) {
      ScriptedTransaction holder = beginTransaction();
      fixture.awaitGrant(holder.lockExclusive(key));
      holders.add(holder);
    }
    deferred = beginTransaction();
    deferredRead = deferred.lockExclusive(keys.get(4));
    fixture.simulator.runForMs(1500);
    assertThat(deferredRead).isNotDone();
  }

  ScriptedTransaction beginTransaction() {
    return fixture.beginTransaction(fixture.cluster.getLeaderId(2), fixture.allocateAge());
  }

  /**
   * Lets another transaction wait briefly for {@code heldKey}, whose holder then needs no permit.
   */
  @SuppressWarnings("FutureReturnValueIgnored") // ScriptedTransaction records every reply.
  void exemptHolder(Key heldKey) {
    ScriptedTransaction waiter = beginTransaction();
    waiter.lockExclusive(heldKey);
    fixture.simulator.runForMs(5);
    waiter.rollBack();
    fixture.simulator.runForMs(5);
  }

  /** Begins a transaction that holds {@link #plainKey} and needs no permit. */
  ScriptedTransaction beginExemptHolder() {
    ScriptedTransaction holder = fixture.beginHolder(plainKey);
    exemptHolder(plainKey);
    return holder;
  }

  /**
   * Ends the deferred transaction and the last holder, and runs until the shard's notices have
   * expired.
   */
  void endBacklog() {
    deferred.rollBack();
    holders.get(3).rollBack();
    fixture.simulator.runForMs(1500);
  }

  /** Queues enough first locks for refusals, which start after 1.5 s. */
  @SuppressWarnings("FutureReturnValueIgnored") // ScriptedTransaction records every reply.
  void lengthenBacklog() {
    for (int i = 0; i < 200; i++) {
      beginTransaction().lockExclusive(keys.get(4));
    }
    fixture.simulator.runForMs(10);
  }
}
