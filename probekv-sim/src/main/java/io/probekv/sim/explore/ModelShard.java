package io.probekv.sim.explore;

import io.micrometer.core.instrument.MeterRegistry;
import io.probekv.core.deadlock.ShardDetector;
import io.probekv.core.lock.AcquireResult;
import io.probekv.core.lock.Hold;
import io.probekv.core.lock.Lock;
import io.probekv.core.lock.LockOwner;
import io.probekv.core.lock.LockTable;
import io.probekv.core.lock.Waiter;
import io.probekv.protocol.Key;
import io.probekv.protocol.KeyView;
import io.probekv.protocol.LockMode;
import io.probekv.protocol.TxnId;
import io.probekv.protocol.Write;
import io.probekv.protocol.peer.DetectorMessage;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Serves lock requests with the production {@link LockTable} and {@link ShardDetector}. */
final class ModelShard extends Component
    implements LockTable.Listener<LockOwner>, ShardDetector.Host {
  private final LockTable<LockOwner> table;
  private final ShardDetector detector;
  private final Map<Integer, LockOwner> ownersByCoordinatorId = new TreeMap<>();
  private final Set<Integer> releasedCoordinatorIds = new TreeSet<>();

  ModelShard(int index, MeterRegistry meters) {
    super(index, meters);
    table = new LockTable<>(this, this);
    detector = new ShardDetector(this, getServerId(), table, this);
  }

  @Override
  public @Nullable LockOwner findOwner(TxnId txnId) {
    return ownersByCoordinatorId.get(txnId.serverId());
  }

  @Override
  public void confirmLeadership(Runnable onConfirmed) {
    runAtTurnEnd(onConfirmed);
  }

  @Override
  void handleInput(Input input) {
    if (input instanceof Input.Detection detection) {
      detector.handleMessage(detection.senderId(), (DetectorMessage.ToShard) detection.message());
    } else if (input instanceof Input.Acquire acquire) {
      acquireLock(acquire);
    } else if (input instanceof Input.ReleaseLocks release) {
      releasedCoordinatorIds.add(release.txnId().serverId());
      releaseOwner(release.txnId().serverId());
    } else if (input instanceof Input.LockTimeout timeout) {
      int coordinatorId = timeout.transactionIndex() + 1;
      LockOwner owner = ownersByCoordinatorId.get(coordinatorId);
      if (owner != null && owner.hasWaiters()) {
        sendInput(coordinatorId, new Input.Rejected(owner.listWaiters().get(0).getWaitId()));
        releaseOwner(coordinatorId);
      }
    } else if (input == Input.Signal.TIMER) {
      detector.tick();
    }
  }

  @Override
  long getEdgeBits() {
    long bits = 0;
    for (Lock lock : table.getLocks()) {
      for (Waiter waiter : lock.listWaiters(unused -> true, Integer.MAX_VALUE)) {
        for (Hold hold : lock.listHolds()) {
          if (hold.getOwner() != waiter.getOwner()
              && waiter.getMode().conflictsWith(hold.getMode())) {
            bits |=
                Scenario.getEdgeBit(
                    waiter.getOwner().getTxnId(), hold.getOwner().getTxnId(), lock.getKey());
          }
        }
      }
    }
    return bits;
  }

  @Override
  public void onWaitEnded(LockOwner owner, int waitId, Key key, AcquireResult result) {
    runAtTurnEnd(() -> sendGrant(owner, waitId));
  }

  @Override
  public long readCounter(KeyView key) {
    return 0;
  }

  private void acquireLock(Input.Acquire acquire) {
    int coordinatorId = acquire.txnId().serverId();
    if (releasedCoordinatorIds.contains(coordinatorId)) {
      // The release overtook this request. In production a later owner check frees the lock.
      sendInput(getServerId(), new Input.ReleaseLocks(acquire.txnId()));
    }
    LockOwner owner =
        ownersByCoordinatorId.computeIfAbsent(
            coordinatorId, unused -> new LockOwner(acquire.txnId(), coordinatorId, ""));
    owner.setFirstRequest(acquire.isFirst());
    Key key = Scenario.KEYS.get(acquire.request().keyIndex());
    LockMode mode = acquire.request().mode();
    AcquireResult result =
        mode == LockMode.ADD
            ? table.acquireAdd(owner, acquire.waitId(), key, 1, Write.NO_FLOOR)
            : table.acquire(owner, acquire.waitId(), key, mode);
    if (result == AcquireResult.QUEUED) {
      detector.onRequestQueued(owner, acquire.waitId(), acquire.probe());
    } else {
      sendGrant(owner, acquire.waitId());
    }
  }

  private void sendGrant(LockOwner owner, int waitId) {
    sendInput(
        owner.getTxnId().serverId(), new Input.Granted(waitId, detector.takeBlockingNotice(owner)));
  }

  private void releaseOwner(int coordinatorId) {
    LockOwner owner = ownersByCoordinatorId.remove(coordinatorId);
    if (owner != null) {
      table.releaseAll(owner);
    }
  }
}
