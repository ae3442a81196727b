package io.probekv.sim.deadlock;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.core.deadlock.ShardDetector;
import io.probekv.core.lock.AcquireResult;
import io.probekv.core.lock.LockOwner;
import io.probekv.core.lock.LockTable;
import io.probekv.protocol.Key;
import io.probekv.protocol.KeyView;
import io.probekv.protocol.LockMode;
import io.probekv.protocol.TxnId;
import io.probekv.protocol.Write;
import io.probekv.protocol.peer.DetectorMessage;
import io.probekv.protocol.peer.ProbeAttachment;
import io.probekv.sim.SimLoop;
import io.probekv.sim.Simulator;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One lock table and its detector, with scripted coordinators: 500 stalled add holders, a
 * settlement, and 10,000 adds behind it.
 */
final class StalledCounter implements LockTable.Listener<LockOwner>, ShardDetector.Host {
  private static final Key KEY = Key.of("counter");
  private static final int WAITER_COUNT = 10_000;

  private static final int TICK_MS = 25;
  private static final int STALL_TICK_COUNT = 80;

  /** {@code nanosPerAdd} is real time, and includes the simulated delivery of messages. */
  record Result(long messagesPerSecond, long nanosPerAdd) {}

  private final Simulator simulator = new Simulator(1);
  private final SimLoop loop = SimLoop.startIsolatedLoop(simulator, 1);
  private final LockTable<LockOwner> table = new LockTable<>(loop, this);
  private final Map<TxnId, LockOwner> ownersByTxnId = new LinkedHashMap<>();
  private final ShardDetector detector = new ShardDetector(loop, 1, table, this);
  private final int holderCount;
  private final int writerCount;
  private long ownerCount;
  private long messageCount;

  StalledCounter() {
    this(500, 0);
  }

  /** {@code writerCount} exclusive requests that block other transactions follow the settlement. */
  StalledCounter(int holderCount, int writerCount) {
    this.holderCount = holderCount;
    this.writerCount = writerCount;
  }

  /**
   * {@code waitingShare} of the holders wait elsewhere, and that share of the adds block another
   * transaction.
   */
  Result measureSettlement(double waitingShare) {
    loop.setMessageHandler(
        (from, message) -> {
          messageCount++;
          if (message instanceof DetectorMessage.BlockingHolds blocking) {
            // The coordinator forwards the waiting holders to their shards in one more message.
            messageCount +=
                blocking.holds().stream()
                        .anyMatch(hold -> isWaiting(hold.hold().txnId(), waitingShare))
                    ? 1
                    : 0;
          }
        });
    long startNanos = System.nanoTime();
    LockOwner firstHolder = requestLock(LockMode.ADD, false);
    LockOwner settlement = requestLock(LockMode.EXCLUSIVE, false);
    runTick();
    // The convoy rule lets these pass, but none after the first holder's release.
    List<LockOwner> owners = new ArrayList<>();
    for (int i = 0; i < holderCount; i++) {
      owners.add(requestLock(LockMode.ADD, false));
    }
    table.releaseAll(firstHolder);
    owners.add(settlement);

    for (int i = 0; i < writerCount; i++) {
      owners.add(requestLock(LockMode.EXCLUSIVE, true));
    }
    for (int i = 1; i <= WAITER_COUNT; i++) {
      owners.add(requestLock(LockMode.ADD, simulator.drawBoolean(waitingShare)));
      if (i % (WAITER_COUNT / STALL_TICK_COUNT) == 0) {
        runTick();
      }
    }
    assertThat(requireNonNull(table.findLock(KEY)).getWaiterCount())
        .isEqualTo(WAITER_COUNT + 1 + writerCount);
    owners.forEach(owner -> table.releaseAll(owner));
    assertThat(table.getLocks()).isEmpty();
    return new Result(
        messageCount * 1000 / (STALL_TICK_COUNT * TICK_MS),
        (System.nanoTime() - startNanos) / (holderCount + WAITER_COUNT));
  }

  @Override
  public @Nullable LockOwner findOwner(TxnId txnId) {
    return ownersByTxnId.get(txnId);
  }

  @Override
  public void confirmLeadership(Runnable onConfirmed) {
    loop.runAtTurnEnd(onConfirmed);
  }

  @Override
  public void onWaitEnded(LockOwner owner, int waitId, Key key, AcquireResult result) {
    detector.takeBlockingNotice(owner);
  }

  @Override
  public long readCounter(KeyView key) {
    return 0;
  }

  private LockOwner requestLock(LockMode mode, boolean blocksOthers) {
    ownerCount++;
    LockOwner owner = new LockOwner(new TxnId(1, 0, 1, ownerCount), ownerCount, "");
    ownersByTxnId.put(owner.getTxnId(), owner);
    owner.setFirstRequest(mode != LockMode.ADD);
    AcquireResult result =
        mode == LockMode.ADD
            ? table.acquireAdd(owner, 2, KEY, 1, Write.NO_FLOOR)
            : table.acquire(owner, 2, KEY, mode);
    if (result == AcquireResult.QUEUED) {
      detector.onRequestQueued(
          owner,
          2,
          blocksOthers
              ? new ProbeAttachment(ownerCount, 8, loop.getWallClockMicros() / 1000)
              : null);
    }
    return owner;
  }

  private static boolean isWaiting(TxnId holder, double waitingShare) {
    return holder.sequence() % 100 < 100 * waitingShare;
  }

  private void runTick() {
    simulator.runForMs(TICK_MS);
    detector.tick();
  }
}
