package io.probekv.core.txn.read;

import io.probekv.core.flow.Costs;
import io.probekv.core.stripe.GatheredCounter;
import io.probekv.core.txn.lifecycle.CoordinatorOperation;
import io.probekv.core.txn.lifecycle.Transaction;
import io.probekv.core.txn.state.ShardCall;
import io.probekv.core.txn.state.WaitChain;
import io.probekv.core.txn.stripe.StripeLocks;
import io.probekv.protocol.Key;
import io.probekv.protocol.LockMode;
import io.probekv.protocol.ValueKind;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.peer.CoordinatorMessage;
import io.probekv.protocol.peer.LockIntent;
import io.probekv.protocol.peer.ShardMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Locks and reads keys. */
public final class LockingRead extends KeyRead {
  /**
   * A read that costs more requests its keys in several rounds, so that other transactions run in
   * between. See journal/decisions/interference.md.
   */
  private static final long MAX_ROUND_BYTES = 1 << 20;

  private final LockMode mode;
  private final boolean readsUncommitted;
  private final BiConsumer<CoordinatorOperation, Reply> onValues;

  /** Null before the first round of stripes. */
  private @Nullable StripeLocks stripeLocks;

  /** The index of the first key that is not requested yet. */
  private int nextIndex;

  /** Whether the transaction had asked for no lock before the current round. */
  private boolean isFirstLock;

  private boolean isPartOfCommit;
  private Supplier<List<LockIntent>> listCommitIntents = List::of;

  public LockingRead(
      Transaction transaction,
      long requestId,
      List<Key> keys,
      LockMode mode,
      boolean readsUncommitted,
      BiConsumer<CoordinatorOperation, Reply> onValues) {
    super(transaction, requestId, keys);
    this.mode = mode;
    this.readsUncommitted = readsUncommitted;
    this.onValues = onValues;
  }

  /** Makes this read a step of a commit, which needs further locks afterwards. */
  public LockingRead withCommitIntents(Supplier<List<LockIntent>> listIntents) {
    listCommitIntents = listIntents;
    isPartOfCommit = true;
    return this;
  }

  @Override
  public List<LockIntent> listIntents() {
    List<LockIntent> commitIntents = listCommitIntents.get();
    if (nextIndex == keys.size() && stripeLocks == null && listKnownStripes().isEmpty()) {
      return commitIntents;
    }
    List<LockIntent> intents = new ArrayList<>(commitIntents);
    intents.addAll(LockIntent.createForKeys(keys.subList(nextIndex, keys.size()), mode));
    if (stripeLocks != null && stripeLocks.hasReleasedLocks()) {
      intents.addAll(LockIntent.createForKeys(keys, mode));
    } else if (!transaction.getSession().isInternal()) {
      intents.addAll(LockIntent.createForKeys(listKnownStripes(), mode));
    }
    return intents;
  }

  @Override
  public void run() {
    if (keys.isEmpty()) {
      onRoundCompleted();
      return;
    }
    if (mode == LockMode.EXCLUSIVE) {
      locks.addExclusiveKeys(keys);
    }
    nextIndex = 0;
    sendRound();
  }

  private void sendRound() {
    int startIndex = nextIndex;
    // The stripes of a counter must be requested together; see StripeLocks.
    nextIndex =
        getCostBytes() <= MAX_ROUND_BYTES || isReadingStripes()
            ? keys.size()
            : Costs.findEndIndex(keys, startIndex, MAX_ROUND_BYTES);

    isFirstLock = isSubjectToAdmission();
    sendToShards(startIndex, nextIndex);
    WaitChain waitChain = transaction.findWaitChain();
    if (waitChain != null) {
      waitChain.onReadStarted();
    }
  }

  @Override
  ShardCall sendKeys(int shardId, List<Key> shardKeys) {
    locks.getTokens().addShard(shardId);
    return sendLockingCall(
        new ShardMessage.Acquire(
            shardId,
            transaction.getTxnId(),
            transaction.allocateWaitId(),
            createLockOptions(isFirstLock),
            mode,
            readsUncommitted,
            shardKeys,
            transaction.getSession().truncatesValues(),
            null,
            transaction.getSession().needsCurrentValue(shardKeys)));
  }

  /** A read that cannot get every stripe must not block the adds to the others meanwhile. */
  private void lockStripes() {
    ClusterMap map = context.router().getClusterMap();
    for (Key stripe : keys) {
      int shardId = map.findShard(stripe.getSlot()).id();
      if (context.links().getLink(shardId).isUnavailable()) {
        transaction.abortAsUnreachable(shardId);
        return;
      }
    }
    stripeLocks = stripeLocks == null ? new StripeLocks(transaction) : stripeLocks;
    stripeLocks.runRound(this);
  }

  @Override
  public void checkProgress() {
    if (stripeLocks != null) {
      stripeLocks.releaseIfDue();
    }
  }

  @Override
  protected void onResponse(ShardCall call, int senderId, CoordinatorMessage.Response response) {
    CoordinatorMessage.Granted granted = (CoordinatorMessage.Granted) response;
    context.links().observeShardClock(granted.timestamp());
    locks.recordDependencies(granted.hasDependencies());
    locks.recordCongestion(granted.hasCongestedKey());
    Reply.Failure loss = transaction.recordLockToken(call.getShardId(), granted.lockToken());
    if (loss != null) {
      transaction.abort(loss);
    } else {
      if (stripeLocks != null) {
        stripeLocks.recordGrant(call.getShardId());
      }
      storeAttributes(call, granted.kinds(), granted.ttlsMs());
      storeValues(call, senderId, granted.values());
    }
  }

  @Override
  protected void onRoundCompleted() {
    if (nextIndex < keys.size()) {
      sendRound();
      return;
    }
    if (stripeLocks != null && stripeLocks.hasReleasedLocks()) {
      lockStripes();
      return;
    }
    if (isReadingStripes()) {
      Map<Key, GatheredCounter> counters = sumStripes();
      // A commit may overwrite the counter, which needs no value.
      if (!isPartOfCommit && abortIfUncertain(counters)) {
        return;
      }
      locks.addGatheredCounters(counters);
    } else {
      recordKinds();
      if (!transaction.getSession().isInternal() && trySelectStripes()) {
        lockStripes();
        return;
      }
    }
    WaitChain waitChain = transaction.findWaitChain();
    if (waitChain != null) {
      waitChain.abortVictims();
    }
    onValues.accept(this, createReply());
  }

  private void recordKinds() {
    for (int i = 0; i < keys.size(); i++) {
      if (getKind(i) == ValueKind.STRIPED) {
        locks.recordStripedKey();
      } else {
        context.stripeHints().removeHint(keys.get(i));
      }
    }
  }
}
