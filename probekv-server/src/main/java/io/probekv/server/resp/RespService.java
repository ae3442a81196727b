package io.probekv.server.resp;

import io.probekv.core.runtime.HybridClock;
import io.probekv.core.runtime.Loop;
import io.probekv.protocol.retry.RetryBudget;
import io.probekv.protocol.retry.RetryPolicy;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;

/** What the RESP connections of one loop share. It does no I/O, so it runs in the simulator too. */
final class RespService {
  final Loop loop;
  final CommandMetrics metrics;
  final GroupCommitter groupCommitter;
  final ReplyBudget replyBudget;
  final CommandQuota.Pool commandPool;
  final TokenTable tokenTable;
  final TokenRouter tokenRouter;

  /** Gives the ages of new transactions, which a token must contain from the start. */
  final HybridClock ageClock;

  final CoordinatorAccess.Factory attempts;
  private final RetryBudget retryBudget = new RetryBudget();

  /** {@code isMember} tells whether a server id is in the cluster map. */
  RespService(
      Loop loop,
      CoordinatorAccess.Factory attempts,
      IntPredicate isMember,
      RandomGenerator secureRandom) {
    this.loop = loop;
    this.attempts = attempts;
    groupCommitter = new GroupCommitter(loop, this::createCommandAttempt);
    metrics = new CommandMetrics(loop);
    replyBudget = new ReplyBudget(loop);
    commandPool = new CommandQuota.Pool(loop);
    tokenTable = new TokenTable(attempts);
    tokenRouter = new TokenRouter(loop, tokenTable, isMember, secureRandom);
    ageClock = new HybridClock(loop::getWallClockMicros);
  }

  /** Creates an attempt of a command that is a whole transaction, which its scheduler times. */
  CoordinatorAccess createCommandAttempt(ClientIdentity client) {
    CoordinatorAccess attempt = attempts.createAttempt(client);
    attempt.omitDuration();
    return attempt;
  }

  /** Returns the policy of a call that starts now; see {@link RetryPolicy.Settings}. */
  RetryPolicy createRetryPolicy(
      ClientIdentity client, int timeoutMs, int retryTimeoutMs, boolean idempotent) {
    return new RetryPolicy(
        new RetryPolicy.Settings(
            client.name(), timeoutMs, retryTimeoutMs, Integer.MAX_VALUE, idempotent),
        0,
        loop.getMonotonicMicros(),
        retryBudget);
  }
}
