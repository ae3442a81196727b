package io.probekv.sim.lock;

import io.probekv.core.lock.AcquireResult;
import io.probekv.core.lock.LockOwner;
import io.probekv.core.lock.LockTable;
import io.probekv.protocol.Key;
import io.probekv.protocol.KeyView;
import io.probekv.protocol.TxnId;
import io.probekv.sim.SimLoop;
import io.probekv.sim.Simulator;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;

/** A lock table on a simulated loop, which records the waits that end. */
final class LockTableFixture implements LockTable.Listener<LockOwner> {
  final Simulator simulator;
  final LockTable<LockOwner> table;
  final List<String> endedWaits = new ArrayList<>();
  OptionalLong counterValue = OptionalLong.of(0);
  private long ownerCount;

  LockTableFixture(long seed) {
    simulator = new Simulator(seed);
    table = new LockTable<>(SimLoop.startIsolatedLoop(simulator, 1), this);
  }

  LockOwner createOwner(String label) {
    ownerCount++;
    return new LockOwner(new TxnId(1, 0, 1, ownerCount), ownerCount, label);
  }

  @Override
  public void onWaitEnded(LockOwner owner, int waitId, Key key, AcquireResult result) {
    endedWaits.add(owner.getLabel() + " " + result);
  }

  @Override
  public long readCounter(KeyView key) {
    return counterValue.orElse(LockTable.NO_COUNTER);
  }
}
