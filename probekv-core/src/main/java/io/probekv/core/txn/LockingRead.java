package io.probekv.core.txn;

import io.probekv.core.flow.Costs;
import io.probekv.protocol.Key;
import io.probekv.protocol.LockMode;
import io.probekv.protocol.ValueKind;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.peer.CoordinatorMessage;
import io.probekv.protocol.peer.ShardMessage;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Locks and reads keys. */
final class LockingRead extends KeyRead {
  /**
   * A read that costs more requests its keys in several rounds, so that other transactions run in
   * between. See journal/interference.md.
   */
  private static final long MAX_ROUND_BYTES = 1 << 20;

  private final LockMode mode;
  private final boolean readsUncommitted;
  private final BiConsumer<Operation, Reply> onValues;

  /** Null before the first round of stripes. */
  private @Nullable StripeLocks stripeLocks;

  /** The index of the first key that is not requested yet. */
  private int nextIndex;

  LockingRead(
      Transaction transaction,
      long requestId,
      List<Key> keys,
      LockMode mode,
      boolean readsUncommitted,
      BiConsumer<Operation, Reply> onValues) {
    super(transaction, requestId, keys);
    this.mode = mode;
    this.readsUncommitted = readsUncommitted;
    this.onValues = onValues;
  }

  @Override
  void run() {
    if (keys.isEmpty()) {
      onRoundCompleted();
      return;
    }
    if (mode == LockMode.EXCLUSIVE) {
      transaction.lockedKeys.addExclusiveKeys(keys);
    }
    nextIndex = 0;
    sendRound();
  }

  private void sendRound() {
    int startIndex = nextIndex;
    // The stripes of a counter must be requested together; see StripeLocks.
    nextIndex =
        costBytes <= MAX_ROUND_BYTES || isReadingStripes()
            ? keys.size()
            : Costs.findEndIndex(keys, startIndex, MAX_ROUND_BYTES);

    boolean first = transaction.isSubjectToAdmission();
    sendToShards(
        startIndex,
        nextIndex,
        (shardId, shardKeys) -> {
          transaction.lockTokens.putIfAbsent(shardId, 0L);
          int waitId = transaction.allocateWaitId();
          return sendLockingCall(
              new ShardMessage.Acquire(
                  shardId,
                  transaction.getTxnId(),
                  waitId,
                  transaction.startLockWait(waitId, shardId, first),
                  mode,
                  readsUncommitted,
                  shardKeys,
                  transaction.session.truncatesValues,
                  null));
        });
    if (transaction.waitChain != null) {
      transaction.waitChain.onReadStarted();
    }
  }

  /** A read that cannot get every stripe must not block the adds to the others meanwhile. */
  private void lockStripes() {
    ClusterMap map = coordinator.router.getClusterMap();
    for (Key stripe : keys) {
      int shardId = map.findShard(stripe.getSlot()).id();
      if (coordinator.links.getLink(shardId).isUnavailable()) {
        transaction.abortAsUnreachable(shardId);
        return;
      }
    }
    stripeLocks = stripeLocks == null ? new StripeLocks(transaction) : stripeLocks;
    stripeLocks.runRound(this::run);
  }

  @Override
  void checkProgress() {
    if (stripeLocks != null) {
      stripeLocks.releaseIfDue();
    }
  }

  @Override
  void onResponse(ShardCall call, int senderId, CoordinatorMessage.Response response) {
    CoordinatorMessage.Granted granted = (CoordinatorMessage.Granted) response;
    coordinator.links.observeShardClock(granted.timestamp());
    transaction.hasDependencies |= granted.hasDependencies();
    Reply.Failure loss = transaction.recordLockToken(call.shardId, granted.lockToken());
    if (loss != null) {
      transaction.abort(loss);
    } else {
      if (stripeLocks != null) {
        stripeLocks.recordGrant(call.shardId);
      }
      storeAttributes(call, granted.kinds(), granted.ttlsMs());
      storeValues(call, senderId, granted.values());
    }
  }

  @Override
  void onRoundCompleted() {
    if (nextIndex < keys.size()) {
      sendRound();
      return;
    }
    if (stripeLocks != null && stripeLocks.hasReleasedLocks()) {
      lockStripes();
      return;
    }
    if (isReadingStripes()) {
      transaction.addGatheredCounters(sumStripes());
    } else {
      recordKinds();
      if (!transaction.session.accessesStripes && trySelectStripes()) {
        lockStripes();
        return;
      }
    }
    if (transaction.waitChain != null) {
      transaction.waitChain.abortVictims();
    }
    onValues.accept(this, createReply());
  }

  private void recordKinds() {
    for (int i = 0; i < keys.size(); i++) {
      if (getKind(i) == ValueKind.STRIPED) {
        transaction.lockedKeys.recordStripedKey();
      } else {
        coordinator.stripeHints.removeHint(keys.get(i));
      }
    }
  }
}
