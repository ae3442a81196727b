package io.probekv.sim.explore;

import io.micrometer.core.instrument.MeterRegistry;
import io.probekv.core.deadlock.CoordinatorDetector;
import io.probekv.core.deadlock.PendingWait;
import io.probekv.core.deadlock.TrackedTransaction;
import io.probekv.core.deadlock.WaitList;
import io.probekv.protocol.DeadlockCycle;
import io.probekv.protocol.TxnId;
import io.probekv.protocol.peer.DetectorMessage;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Runs one transaction's program around the production {@link CoordinatorDetector}. */
final class ModelCoordinator extends Component
    implements CoordinatorDetector.Host<TrackedTransaction> {
  private final Scenario scenario;
  private final int index;
  private final WaitList<PendingWait> calls = new WaitList<>();
  private final TrackedTransaction transaction;
  private final CoordinatorDetector<TrackedTransaction> detector;
  private final Map<Integer, Integer> pendingKeyIndexesByWaitId = new TreeMap<>();
  private final Set<Integer> contactedShardIds = new TreeSet<>();
  private int nextStepIndex;
  private int lastWaitId;
  private boolean hasEnded;
  private @Nullable DeadlockCycle reportedCycle;

  ModelCoordinator(Scenario scenario, int index, MeterRegistry meters) {
    super(index, meters);
    this.scenario = scenario;
    this.index = index;
    transaction =
        new TrackedTransaction(
            new TxnId(getServerId(), 0, getServerId(), 1), getServerId(), "", calls);
    detector = new CoordinatorDetector<>(this, new FixedRouter(), this);
  }

  boolean hasEnded() {
    return hasEnded;
  }

  /** Returns the cycle for which the last input aborted the transaction, or null. */
  @Nullable DeadlockCycle getReportedCycle() {
    return reportedCycle;
  }

  @Override
  void handleInput(Input input) {
    reportedCycle = null;
    if (input instanceof Input.Detection detection) {
      detector.handleMessage(
          detection.senderId(), (DetectorMessage.ToCoordinator) detection.message());
    } else if (input == Input.Signal.TIMER) {
      detector.tick();
    } else if (input == Input.Signal.START) {
      startNextStep();
    } else if (!hasEnded && input instanceof Input.Granted granted) {
      pendingKeyIndexesByWaitId.remove(granted.waitId());
      PendingWait call = calls.findWait(granted.waitId());
      if (call != null) {
        calls.removeWait(call);
      }
      detector.onWaitEnded(transaction, granted.blocksOthers());
      if (pendingKeyIndexesByWaitId.isEmpty()) {
        startNextStep();
      }
    } else if (!hasEnded) {
      endTransaction();
    }
  }

  @Override
  long getEdgeBits() {
    long excludedBits = 0;
    for (int other = 0; other < Scenario.MAX_SIZE; other++) {
      for (int keyIndex = 0; keyIndex < Scenario.MAX_SIZE; keyIndex++) {
        excludedBits |=
            pendingKeyIndexesByWaitId.containsValue(keyIndex)
                ? 0
                : Scenario.getEdgeBit(index, other, keyIndex);
        excludedBits |= hasEnded ? Scenario.getEdgeBit(other, index, keyIndex) : 0;
      }
    }
    return ~excludedBits;
  }

  @Override
  public @Nullable TrackedTransaction findTransaction(TxnId txnId) {
    return hasEnded ? null : transaction;
  }

  @Override
  public void abortVictim(TrackedTransaction victim, DeadlockCycle cycle) {
    reportedCycle = cycle;
    endTransaction();
  }

  private void startNextStep() {
    List<List<Scenario.LockRequest>> steps = scenario.programs().get(index).steps();
    if (nextStepIndex == steps.size()) {
      endTransaction();
      return;
    }
    for (Scenario.LockRequest request : steps.get(nextStepIndex)) {
      int shardId = scenario.getShardId(request.keyIndex());
      contactedShardIds.add(shardId);
      pendingKeyIndexesByWaitId.put(++lastWaitId, request.keyIndex());
      calls.addWait(new PendingWait(lastWaitId, shardId, /* isLockWait= */ true));
      sendInput(
          shardId,
          new Input.Acquire(
              transaction.getTxnId(),
              lastWaitId,
              request,
              nextStepIndex == 0,
              detector.createAttachment(transaction)));
    }
    nextStepIndex++;
  }

  private void endTransaction() {
    hasEnded = true;
    pendingKeyIndexesByWaitId.clear();
    calls.clear();
    detector.onTransactionEnded(transaction);
    contactedShardIds.forEach(
        shardId -> sendInput(shardId, new Input.ReleaseLocks(transaction.getTxnId())));
  }
}
