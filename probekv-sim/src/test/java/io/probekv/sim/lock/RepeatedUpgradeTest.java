package io.probekv.sim.lock;

import static io.probekv.protocol.LockMode.EXCLUSIVE;
import static io.probekv.protocol.LockMode.SHARED;
import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.core.deadlock.ShardDetector;
import io.probekv.core.lock.LockOwner;
import io.probekv.protocol.Key;
import io.probekv.protocol.TxnId;
import io.probekv.protocol.peer.DetectorMessage;
import io.probekv.sim.SimLoop;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Only upgrades of different transactions form a cycle. */
class RepeatedUpgradeTest implements ShardDetector.Host {
  private static final Key KEY = Key.of("key");

  private final LockTableFixture fixture = new LockTableFixture(1);
  private final LockOwner first = fixture.createOwner("first");
  private final LockOwner second = fixture.createOwner("second");

  @Test
  void twoUpgradesOfOneTransactionNominateNoVictim() {
    assertThat(listVictims(first, first)).isEmpty();
  }

  @Test
  void upgradesOfTwoTransactionsNominateTheYounger() {
    assertThat(listVictims(first, second)).containsOnly(second.getTxnId());
  }

  private List<TxnId> listVictims(LockOwner firstUpgrader, LockOwner secondUpgrader) {
    List<TxnId> victims = new ArrayList<>();
    SimLoop loop = SimLoop.startIsolatedLoop(fixture.simulator, 1);
    loop.setMessageHandler(
        (senderId, message) -> {
          if (message instanceof DetectorMessage.Nomination nomination) {
            victims.add(nomination.txnId());
          }
        });
    ShardDetector detector = new ShardDetector(loop, 1, fixture.table, this);
    fixture.table.acquire(first, 1, KEY, SHARED);
    fixture.table.acquire(second, 1, KEY, SHARED);
    fixture.table.acquire(firstUpgrader, 2, KEY, EXCLUSIVE);
    fixture.table.acquire(secondUpgrader, 3, KEY, EXCLUSIVE);
    for (int i = 0; i < 40; i++) {
      loop.schedule(25L * i, detector::tick);
    }
    fixture.simulator.runForMs(1100);
    return victims;
  }

  @Override
  public @Nullable LockOwner findOwner(TxnId txnId) {
    return txnId.equals(first.getTxnId()) ? first : second;
  }

  @Override
  public void confirmLeadership(Runnable onConfirmed) {
    onConfirmed.run();
  }
}
