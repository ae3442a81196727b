package io.probekv.resp.scheduling;

import io.probekv.core.runtime.Loop;
import io.probekv.core.runtime.ShardRouter;
import io.probekv.core.txn.Coordinator;
import io.probekv.protocol.RequestException;
import io.probekv.resp.attempt.CoordinatorAccess;
import io.probekv.resp.autocommit.AutocommitContext;
import io.probekv.resp.feed.FeedSource;
import io.probekv.resp.token.TokenRouter;
import io.probekv.resp.token.TokenTable;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** What the RESP connections of one loop share. It does no I/O, so it runs in the simulator too. */
public final class RespService {
  final Loop loop;
  final CommandMetrics metrics;
  private final AutocommitContext autocommit;
  final ReplyBudget replyBudget;
  final CommandQuota.Pool commandPool;
  final ExecutePacer executePacer;
  private final TokenTable tokenTable;
  private final TokenRouter tokenRouter;

  final CoordinatorAccess.Factory attempts;
  FeedSource feedSource = FeedSource.NOT_STARTED;

  private @Nullable ShardRouter router;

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
    executePacer = new ExecutePacer(loop);
    tokenTable = new TokenTable(attempts, loop);
    tokenRouter = new TokenRouter(loop, tokenTable, isMember, attempts::isStarted, secureRandom);
  }

  public AutocommitContext getAutocommitContext() {
    return autocommit;
  }

  public void setRouter(ShardRouter router) {
    this.router = router;
  }

  /** Returns the loop's view of the leaders, or throws {@code UNAVAILABLE} while it has none. */
  public ShardRouter getRouter() {
    if (router == null) {
      throw new RequestException(Coordinator.NOT_STARTED.code(), Coordinator.NOT_STARTED.message());
    }
    return router;
  }

  public void setFeedSource(FeedSource source) {
    feedSource = source;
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
