package io.probekv.core.shard;

import io.probekv.protocol.TxnId;
import io.probekv.protocol.peer.CoordinatorMessage;
import io.probekv.protocol.peer.ShardMessage;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Asks coordinators about transactions that stay on a shard for long, in one message per
 * coordinator.
 *
 * <p>A transaction whose coordinator is silent or has ended it is released, or resolved if it is
 * prepared. Silence is counted in rounds, so a pause of this server expires nothing. Under a repair
 * backoff, some rounds check only the transactions that are new to them.
 */
final class OwnerMonitor {
  private static final long MIN_CHECKED_AGE_MS = 100;
  private static final long CHECK_PERIOD_MS = 250;
  private static final int MAX_UNANSWERED_CHECKS = 4;

  private final LeaderContext context;
  private final LockService locks;
  private final InDoubtResolver resolver;
  private long nextRoundMs;
  private long nextRepetitionMs;

  /** Transactions that were created until then have had their first round. */
  private long checkedUntilMs = Long.MIN_VALUE;

  OwnerMonitor(LeaderContext context, LockService locks, InDoubtResolver resolver) {
    this.context = context;
    this.locks = locks;
    this.resolver = resolver;
  }

  void checkOwners() {
    long nowMs = context.loop.getMonotonicMs();
    if (nowMs < nextRoundMs) {
      return;
    }
    long allowanceMs = context.loop.getCongestionAllowanceMs();
    nextRoundMs = nowMs + CHECK_PERIOD_MS + allowanceMs / MAX_UNANSWERED_CHECKS;
    boolean repeatsChecks = nowMs >= nextRepetitionMs;
    if (repeatsChecks) {
      nextRepetitionMs = nowMs + CHECK_PERIOD_MS + context.loop.getRepairBackoffMs();
    }
    Map<CoordinatorAddress, List<CoordinatorMessage.OwnerStatus>> checks = new LinkedHashMap<>();
    List<ShardTransaction> expired = new ArrayList<>();
    long maxCreatedMs = nowMs - MIN_CHECKED_AGE_MS - allowanceMs / 2;
    for (ShardTransaction transaction : locks.getTransactions()) {
      boolean restored = transaction.prepare != null && transaction.request == null;
      if (!restored && transaction.createdMs > maxCreatedMs) {
        break;
      }
      if (transaction.unansweredCheckCount >= getCheckLimit(transaction, restored)) {
        expired.add(transaction);
        continue;
      }
      // Under load, a hot shard has a decision pending from every coordinator, and few are lost.
      boolean awaitsDecision = !restored && transaction.prepare != null;
      boolean isDue = repeatsChecks || transaction.createdMs > checkedUntilMs;
      if (isDue || transaction.unansweredCheckCount > (awaitsDecision ? 1 : 0)) {
        transaction.unansweredCheckCount++;
      }
      if (isDue && !(awaitsDecision && transaction.unansweredCheckCount == 1)) {
        TxnId txnId = transaction.getTxnId();
        checks
            .computeIfAbsent(
                new CoordinatorAddress(txnId.serverId(), txnId.loopIndex()),
                unused -> new ArrayList<>())
            .add(new CoordinatorMessage.OwnerStatus(txnId, listWaitIds(transaction)));
      }
    }
    checkedUntilMs = Math.max(checkedUntilMs, maxCreatedMs);
    int backoffMs = (int) Math.max(0, nextRepetitionMs - nowMs - CHECK_PERIOD_MS);
    checks.forEach(
        (address, owners) ->
            context.loop.send(
                address.serverId(),
                new CoordinatorMessage.CheckOwners(
                    address.loopIndex(), context.shardId, owners, backoffMs)));
    expired.forEach(this::expireTransaction);
    resolver.recordInDoubt(expired);
  }

  private static int[] listWaitIds(ShardTransaction transaction) {
    return transaction.waits.stream().mapToInt(wait -> wait.call.waitId()).toArray();
  }

  private int getCheckLimit(ShardTransaction transaction, boolean restored) {
    if (transaction.unansweredCheckCount > 0
        && context.loop.isUnreachable(transaction.getTxnId().serverId())) {
      return 1;
    }
    // A restored prepare has already waited for an election, and its coordinator was often the
    // failed leader.
    return restored ? MAX_UNANSWERED_CHECKS / 2 : MAX_UNANSWERED_CHECKS;
  }

  void handleReport(ShardMessage.OwnerReport report) {
    for (TxnId txnId : report.active()) {
      ShardTransaction transaction = locks.findTransaction(txnId);
      if (transaction != null) {
        transaction.unansweredCheckCount = 0;
      }
    }
    for (TxnId txnId : report.ended()) {
      ShardTransaction transaction = locks.findTransaction(txnId);
      if (transaction != null) {
        transaction.unansweredCheckCount = MAX_UNANSWERED_CHECKS;
        expireTransaction(transaction);
      }
    }
    report.answered().forEach(wait -> locks.failAnsweredRead(wait.txnId(), wait.waitId()));
  }

  private void expireTransaction(ShardTransaction transaction) {
    if (transaction.prepare == null) {
      locks.releaseTransaction(transaction);
    } else {
      resolver.queryVotes(transaction);
    }
  }
}
