package io.probekv.core.shard.drain;

import io.probekv.core.flow.Costs;
import io.probekv.core.flow.MemoryCharge;
import io.probekv.core.replication.LossEpochs;
import io.probekv.core.shard.commit.Participant;
import io.probekv.core.shard.environment.LeaderComponent;
import io.probekv.core.shard.leader.LeaderContext;
import io.probekv.core.shard.locking.LockService;
import io.probekv.core.shard.locking.ShardTransaction;
import io.probekv.core.shard.locking.TransactionRegistry;
import io.probekv.core.shard.state.ShardCommand;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.TxnId;
import io.probekv.protocol.peer.ShardMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Proposes a split once nothing is locked in the slots that move.
 *
 * <pre>
 * DRAINING  defers calls for a transaction's first lock there, and lets the others finish
 * ABORTING  after the drain timeout, refuses those calls and aborts what is not prepared everywhere
 * FORKING   after the proposal, defers calls until the map has the child, so that one retry succeeds
 * </pre>
 *
 * <p>Only a transaction that stays in doubt ends an attempt without a split. See
 * journal/decisions/hot-split.md.
 */
public final class Splitter implements LeaderComponent {
  private static final String REFUSAL_REASON = "aborted the transaction for a shard split";

  /** Bounds the delay of deferred calls, whose wait the deadlock detector cannot see. */
  private static final long DRAIN_TIMEOUT_MS = 100;

  /** Bounds the delay of calls that wait for the child, which starts after a flush of the store. */
  private static final long FORK_TIMEOUT_MS = 500;

  /** Bounds how long calls are refused while prepared transactions get their outcomes. */
  private static final long ABORT_TIMEOUT_MS = 2000;

  private static final long RETRY_DELAY_MS = 2000;

  /** Deferral ends at the first tick with this many deferred calls. */
  private static final int MAX_DEFERRED_CALLS = 50_000;

  private enum Phase {
    DRAINING,
    ABORTING,
    FORKING
  }

  private final LeaderContext context;
  private final Participant participant;
  private final LockService locks;
  private final TransactionRegistry registry;
  private final List<ShardMessage.LockingCall> deferredCalls = new ArrayList<>();
  private final MemoryCharge deferredCharge;
  private @Nullable LockDrain drain;
  private ShardCommand.@Nullable Split pendingSplit;
  private Phase phase = Phase.DRAINING;
  private long deadlineMs;

  /** Below the leader's own end slot if an accepted loss has removed a split from the log. */
  private int mappedEndSlot;

  private long nextAttemptMs = Long.MIN_VALUE;

  /**
   * A transaction that outlasted the last attempt. Another attempt before it ends would only refuse
   * more calls.
   */
  private @Nullable ShardTransaction blocker;

  public Splitter(LeaderContext context, Participant participant) {
    this.context = context;
    this.participant = participant;
    this.deferredCharge = new MemoryCharge(context.loop.getMemory());
    this.locks = participant.getLocks();
    this.registry = locks.getRegistry();
  }

  @Override
  public Class<ShardMessage.RefuseQueuedPrepare> getMessageFamily() {
    return ShardMessage.RefuseQueuedPrepare.class;
  }

  @Override
  public void handleMessage(int senderId, ShardMessage message) {
    refuseQueuedPrepare(((ShardMessage.RefuseQueuedPrepare) message).txnId());
  }

  public void requestSplit(ShardCommand.Split split) {
    long nowMs = context.loop.getMonotonicMs();
    if (pendingSplit == null
        && split.splitSlot() > context.state.getFirstSlot()
        && split.splitSlot() < context.getEndSlot()
        && nowMs >= nextAttemptMs
        && (blocker == null || blocker.isReleased())) {
      pendingSplit = split;
      blocker = null;
      phase = Phase.DRAINING;
      deadlineMs = nowMs + DRAIN_TIMEOUT_MS;
      tick();
    }
  }

  @Override
  public void close() {
    deferredCharge.setBytes(0);
  }

  public boolean isSplitting() {
    return pendingSplit != null;
  }

  /** Returns whether {@code call} was deferred or refused. */
  public boolean interceptCall(ShardMessage.LockingCall call) {
    if (isRefusedAfterLoss(call)) {
      participant.refuseCall(call, REFUSAL_REASON);
      return true;
    }
    if (pendingSplit == null || context.getMaxSlot(call) < pendingSplit.splitSlot()) {
      return false;
    }
    ShardTransaction transaction = registry.findTransaction(call.txnId());
    if (transaction != null && transaction.getMaxSlot() >= pendingSplit.splitSlot()) {
      return false;
    }
    long costBytes = Costs.estimateMessage(call);
    if (phase == Phase.ABORTING || !context.loop.getMemory().hasRoomFor(costBytes)) {
      participant.refuseCall(call, REFUSAL_REASON);
    } else {
      deferredCalls.add(call);
      deferredCharge.addBytes(costBytes);
    }
    return true;
  }

  /**
   * Aborts {@code txnId} for another shard's {@link LockDrain}, if its prepare still waits for
   * locks here.
   */
  private void refuseQueuedPrepare(TxnId txnId) {
    ShardTransaction transaction = registry.findTransaction(txnId);
    if (transaction != null && transaction.getPhase() == ShardTransaction.Phase.PREPARING) {
      locks
          .getCallLocker()
          .failTransaction(
              transaction, ErrorCode.ABORTED, REFUSAL_REASON + " or a change of write mode");
    }
  }

  private boolean isRefusedAfterLoss(ShardMessage.LockingCall call) {
    if (!LossEpochs.isAfterLoss(context.replica.getTerm())) {
      return false;
    }
    mappedEndSlot = context.readMappedEndSlot();
    return hasUnknownParticipant(call)
        || (mappedEndSlot < context.getEndSlot()
            && (usesSlotOfLostChild(call) || needsVoteOfLostChild(call)));
  }

  /** A participant that this server's map lacks may be a lost child. */
  private boolean hasUnknownParticipant(ShardMessage.LockingCall call) {
    return call instanceof ShardMessage.Prepare prepare
        && IntStream.of(prepare.participants())
            .anyMatch(id -> context.environment.router.getLeader(id) == 0);
  }

  /** A transaction that is prepared here and waits for the child's vote would block its split. */
  private boolean usesSlotOfLostChild(ShardMessage.LockingCall call) {
    ShardTransaction transaction = registry.findTransaction(call.txnId());
    int maxSlot =
        Math.max(context.getMaxSlot(call), transaction == null ? 0 : transaction.getMaxSlot());
    return isSlotOfLostChild(maxSlot);
  }

  /** A new leader does not know a prepare's read locks, so to it any prepare uses every slot. */
  private boolean needsVoteOfLostChild(ShardMessage.LockingCall call) {
    return call instanceof ShardMessage.Prepare prepare
        && context.environment.router.getClusterMap().shards().stream()
            .filter(shard -> isSlotOfLostChild(shard.firstSlot()))
            .anyMatch(
                child -> IntStream.of(prepare.participants()).anyMatch(id -> id == child.id()));
  }

  private boolean isSlotOfLostChild(int slot) {
    return slot >= mappedEndSlot && slot < context.getEndSlot();
  }

  @Override
  public void tick() {
    ShardCommand.Split split = pendingSplit;
    if (split == null) {
      return;
    }
    long nowMs = context.loop.getMonotonicMs();
    boolean isDue = nowMs >= deadlineMs || deferredCalls.size() >= MAX_DEFERRED_CALLS;
    if (phase != Phase.FORKING) {
      advanceDrain(split, isDue, nowMs);
    } else if (isDue
        || context.environment.router.getClusterMap().findShard(split.splitSlot()).id()
            != context.shardId) {
      endAttempt(nowMs);
    }
  }

  private void advanceDrain(ShardCommand.Split split, boolean isDue, long nowMs) {
    if (drain == null || drain.findRemaining() == null) {
      drain = new LockDrain(context, locks, next -> next.getMaxSlot() >= split.splitSlot());
    }
    ShardTransaction remaining = drain.findRemaining();
    if (remaining == null) {
      context.proposeSplit(split);
      phase = Phase.FORKING;
      deadlineMs = nowMs + FORK_TIMEOUT_MS;
    } else if (phase == Phase.ABORTING && isDue) {
      blocker = remaining;
      endAttempt(nowMs);
    } else if (isDue) {
      phase = Phase.ABORTING;
      deadlineMs = nowMs + ABORT_TIMEOUT_MS;
      deferredCharge.setBytes(0);
      deferredCalls.forEach(call -> participant.refuseCall(call, REFUSAL_REASON));
      deferredCalls.clear();
    } else if (phase == Phase.ABORTING) {
      drain.abortTransactions(ErrorCode.ABORTED, REFUSAL_REASON);
    }
  }

  private void endAttempt(long nowMs) {
    pendingSplit = null;
    drain = null;
    nextAttemptMs = nowMs + RETRY_DELAY_MS;
    deferredCharge.setBytes(0);
    deferredCalls.forEach(participant::handleLockingCall);
    deferredCalls.clear();
  }
}
