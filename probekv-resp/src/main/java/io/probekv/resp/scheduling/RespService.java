package io.probekv.resp.scheduling;

import io.probekv.core.runtime.Loop;
import io.probekv.resp.attempt.CoordinatorAccess;
import io.probekv.resp.autocommit.AutocommitContext;
import io.probekv.resp.token.TokenRouter;
import io.probekv.resp.token.TokenTable;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;

/** What the RESP connections of one loop share. It does no I/O, so it runs in the simulator too. */
public final class RespService {
  final Loop loop;
  final CommandMetrics metrics;
  private final AutocommitContext autocommit;
  final ReplyBudget replyBudget;
  final CommandQuota.Pool commandPool;
  private final TokenTable tokenTable;
  private final TokenRouter tokenRouter;

  final CoordinatorAccess.Factory attempts;

  /** {@code isMember} tells whether a server id is in the cluster map. */
  public RespService(
      Loop loop,
      CoordinatorAccess.Factory attempts,
      IntPredicate isMember,
      RandomGenerator secureRandom) {
    this.loop = loop;
    this.attempts = attempts;
    autocommit = new AutocommitContext(loop, attempts);
    metrics = new CommandMetrics(loop);
    replyBudget = new ReplyBudget(loop);
    commandPool = new CommandQuota.Pool(loop);
    tokenTable = new TokenTable(attempts, loop);
    tokenRouter = new TokenRouter(loop, tokenTable, isMember, attempts::isStarted, secureRandom);
  }

  public AutocommitContext getAutocommitContext() {
    return autocommit;
  }

  public Loop getLoop() {
    return loop;
  }

  public TokenTable getTokenTable() {
    return tokenTable;
  }

  public TokenRouter getTokenRouter() {
    return tokenRouter;
  }

  /** Gives the ages of new transactions, which a token must contain from the start. */
  public LongSupplier getAgeClock() {
    return attempts::allocateAge;
  }
}
