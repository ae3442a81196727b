package io.probekv.core.txn;

import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.LockMode;
import io.probekv.protocol.ValueKind;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.peer.CoordinatorMessage;
import io.probekv.protocol.peer.ShardMessage;
import java.util.List;

/** Locks and reads keys. */
final class LockingRead extends KeyRead {
  // A read that holds some stripes of a counter and waits for others blocks its adds, and forms
  // cycles that a plain key would not. So it soon gives up, and waits longer in each retry.
  private static final long MIN_STRIPE_TIMEOUT_MS = 250;
  private static final long MAX_STRIPE_TIMEOUT_MS = 1500;

  private final LockMode mode;
  private int timeoutMs;

  LockingRead(Transaction transaction, long requestId, List<Key> keys, LockMode mode) {
    super(transaction, requestId, keys);
    this.mode = mode;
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
    timeoutMs = computeTimeoutMs();
    boolean first = transaction.lockTokens.isEmpty();
    sendToShards(
        (shardId, shardKeys) -> {
          transaction.lockTokens.putIfAbsent(shardId, 0L);
          int waitId = transaction.allocateWaitId();
          return sendLockingCall(
              new ShardMessage.Acquire(
                  shardId,
                  transaction.getTxnId(),
                  waitId,
                  transaction.startLockWait(waitId, shardId, first, timeoutMs),
                  mode,
                  transaction.options.readsUncommitted(),
                  shardKeys,
                  transaction.session.truncatesValues));
        });
  }

  private int computeTimeoutMs() {
    if (!keys.get(0).isStripe()) {
      return transaction.getLockTimeoutMs();
    }
    long ageMs = Math.max(0, coordinator.clock.nextTimestamp() - transaction.getAge()) / 1000;
    return (int)
        Math.min(
            transaction.getLockTimeoutMs(),
            Math.min(MAX_STRIPE_TIMEOUT_MS, MIN_STRIPE_TIMEOUT_MS + ageMs / 2));
  }

  @Override
  ErrorCode translateRejection(ErrorCode code) {
    return code == ErrorCode.LOCK_TIMEOUT && timeoutMs < transaction.getLockTimeoutMs()
        ? ErrorCode.ABORTED
        : code;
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
      storeAttributes(call, granted.kinds(), granted.ttlsMs());
      storeValues(call, senderId, granted.values());
    }
  }

  @Override
  void onRoundCompleted() {
    if (isReadingStripes()) {
      transaction.addGatheredCounters(sumStripes());
    } else {
      recordKinds();
      if (!transaction.session.accessesStripes && trySelectStripes()) {
        run();
        return;
      }
    }
    transaction.completeOperation(this, createReply());
  }

  private void recordKinds() {
    for (int i = 0; i < keys.size(); i++) {
      if (getKind(i) == ValueKind.STRIPED) {
        transaction.lockedKeys.recordStripedKey();
      } else {
        coordinator.stripeHints.recordPlainKey(keys.get(i));
      }
    }
  }
}
