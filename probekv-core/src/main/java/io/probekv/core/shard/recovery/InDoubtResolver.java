package io.probekv.core.shard.recovery;

import io.micrometer.core.instrument.Counter;
import io.probekv.core.lock.Lock;
import io.probekv.core.lock.LockOwner;
import io.probekv.core.lock.Waiter;
import io.probekv.core.runtime.Loop;
import io.probekv.core.shard.commit.Participant;
import io.probekv.core.shard.environment.LeaderComponent;
import io.probekv.core.shard.leader.LeaderContext;
import io.probekv.core.shard.locking.LockService;
import io.probekv.core.shard.locking.ShardTransaction;
import io.probekv.core.shard.locking.TransactionRegistry;
import io.probekv.core.shard.state.ShardCommand;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.LockMode;
import io.probekv.protocol.peer.ShardMessage;
import io.probekv.protocol.peer.Vote;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Decides prepared transactions without their coordinator, from the votes of the other
 * participants.
 */
public final class InDoubtResolver implements LeaderComponent {
  /**
   * After this many owner checks without its coordinator, a failover no longer explains why a
   * transaction is in doubt.
   */
  private static final int MAX_FAILOVER_CHECKS = 4;

  /**
   * In a transaction with more participants, only the first collects the votes, and the others ask
   * it for the outcome. That takes one more query period, but a linear number of messages.
   */
  private static final int MAX_SYMMETRIC_PARTICIPANTS = 16;

  private static final Vote.Refused FENCED =
      new Vote.Refused(
          ErrorCode.UNAVAILABLE,
          "had not prepared the transaction when another participant began recovery");

  /** Equal listeners are registered once, however often a query is repeated. */
  private record ReportSender(Loop loop, int serverId, ShardMessage.QueryVote query)
      implements Consumer<Vote> {
    @Override
    public void accept(@Nullable Vote vote) {
      loop.send(
          serverId,
          new ShardMessage.VoteReport(
              query.senderShardId(), query.shardId(), query.txnId(), query.startTimestamp(), vote));
    }
  }

  /**
   * Answers a query again once its transaction has voted or ended. Like a late copy of the query,
   * that reports only what is durable.
   */
  private record QueryRepeater(InDoubtResolver resolver, int senderId, ShardMessage.QueryVote query)
      implements Consumer<Vote>, ShardTransaction.ReleaseListener {
    @Override
    public void accept(Vote unused) {
      onLocksReleased();
    }

    @Override
    public void onLocksReleased() {
      resolver.context.loop.runAtTurnEnd(
          () -> {
            if (!resolver.context.log.isClosed()) {
              resolver.answerQuery(senderId, query);
            }
          });
    }
  }

  private final LeaderContext context;
  private final Participant participant;
  private final LockService locks;
  private final TransactionRegistry registry;
  private final Counter recoveredCounter;
  private final VoteQueries queries;
  private int inDoubtCount;

  public InDoubtResolver(LeaderContext context, Participant participant) {
    this.context = context;
    this.queries = new VoteQueries(context, this::isNeeded);
    this.participant = participant;
    participant.setStalledShards(queries::isStalled);
    this.locks = participant.getLocks();
    this.registry = locks.getRegistry();
    this.recoveredCounter = context.loop.getMeters().counter("probekv.transactions.recovered");
  }

  @Override
  public Class<ShardMessage.VoteMessage> getMessageFamily() {
    return ShardMessage.VoteMessage.class;
  }

  @Override
  public void handleMessage(int senderId, ShardMessage message) {
    if (message instanceof ShardMessage.QueryVote query) {
      answerQuery(senderId, query);
    } else {
      ShardMessage.VoteReport report = (ShardMessage.VoteReport) message;
      queries.handleAnswer(senderId, report, () -> applyReport(report));
    }
  }

  @Override
  public void tick() {
    queries.tick();
  }

  public int getInDoubtCount() {
    return inDoubtCount;
  }

  /**
   * Counts an owner check that found {@code transaction} in doubt. The first starts its queries.
   */
  void queryVotes(ShardTransaction transaction) {
    if (transaction.recordInDoubtCheck() > 0) {
      return;
    }
    if (transaction.isVotePending()) {
      transaction.addVoteListener(vote -> addQueries(transaction));
    } else {
      addQueries(transaction);
    }
  }

  private void addQueries(ShardTransaction transaction) {
    if (transaction.getPhase() != ShardTransaction.Phase.PREPARED) {
      return;
    }
    int[] participants = Objects.requireNonNull(transaction.getPrepare()).participants();
    for (int shardId : asksForOutcome(participants) ? new int[] {participants[0]} : participants) {
      if (shardId != context.shardId) {
        queries.addQuery(
            new ShardMessage.QueryVote(
                shardId, context.shardId, transaction.getTxnId(), transaction.getStartTimestamp()));
      }
    }
  }

  private boolean asksForOutcome(int[] participants) {
    return participants.length > MAX_SYMMETRIC_PARTICIPANTS && participants[0] != context.shardId;
  }

  /** Returns whether the other participants await the outcome from this shard. */
  private boolean collectsVotes(ShardTransaction transaction) {
    ShardCommand.Prepare prepare = transaction.getPrepare();
    return prepare != null
        && prepare.participants().length > MAX_SYMMETRIC_PARTICIPANTS
        && !asksForOutcome(prepare.participants());
  }

  private boolean isNeeded(ShardMessage.QueryVote query) {
    ShardTransaction transaction = registry.findTransaction(query.txnId());
    return transaction != null
        && transaction.getPhase() == ShardTransaction.Phase.PREPARED
        && transaction.getStartTimestamp() == query.startTimestamp()
        && (!transaction.hasRecoveredVote(query.shardId())
            || asksForOutcome(Objects.requireNonNull(transaction.getPrepare()).participants()));
  }

  /**
   * Returns whether the current attempt of {@code transaction} depends on the vote of {@code
   * shardId}. Attempts may have different participants, and a shard refuses every attempt that it
   * is no part of.
   */
  private static boolean needsVote(ShardTransaction transaction, int shardId) {
    return transaction.getPhase() == ShardTransaction.Phase.PREPARED
        && IntArrayList.wrap(Objects.requireNonNull(transaction.getPrepare()).participants())
            .contains(shardId);
  }

  /** Takes note of all transactions whose coordinator is currently gone. */
  void recordInDoubt(List<ShardTransaction> transactions) {
    inDoubtCount = (int) transactions.stream().filter(next -> !next.isReleased()).count();
    abortBlockingWaiters(transactions);
  }

  /**
   * Aborts the waiters of long-held in-doubt locks that block others. Their locks, and those of
   * their own waiters in turn, would be held until the lock timeout.
   */
  private void abortBlockingWaiters(List<ShardTransaction> inDoubt) {
    Set<Key> keys = new LinkedHashSet<>();
    for (ShardTransaction holder : inDoubt) {
      if (holder.getInDoubtCheckCount() > MAX_FAILOVER_CHECKS) {
        locks.getTable().forEachContendedLock(holder, lock -> keys.add(lock.getKey()));
      }
    }
    for (Key key : keys) {
      Lock lock = locks.getTable().findContendedLock(key);
      if (lock != null) {
        for (Waiter waiter :
            lock.listWaiters(
                next ->
                    next.getOwner().hasFlag(LockOwner.Flag.BLOCKS_OTHERS)
                        && next.getMode() != LockMode.ADD,
                Integer.MAX_VALUE)) {
          ShardTransaction owner = (ShardTransaction) waiter.getOwner();
          if (!owner.isReleased()) {
            locks
                .getCallLocker()
                .failTransaction(
                    owner,
                    ErrorCode.ABORTED,
                    "cannot grant "
                        + key
                        + " because its holder is in doubt, and other transactions wait for this one");
          }
        }
      }
    }
  }

  private void answerQuery(int senderId, ShardMessage.QueryVote query) {
    ShardTransaction transaction = registry.findTransaction(query.txnId());

    // A queued prepare keeps waiting while its coordinator answers this shard.
    boolean isQueued =
        transaction != null
            && transaction.getPhase() == ShardTransaction.Phase.PREPARING
            && transaction.getStartTimestamp() == query.startTimestamp();
    ReportSender sender = new ReportSender(context.loop, senderId, query);
    boolean hasSentVote =
        !isQueued
            && participant
                .getFencer()
                .forceVote(
                    new ShardCommand.Fence(query.txnId(), query.startTimestamp(), FENCED), sender);
    if (transaction == null || transaction.isReleased()) {
      return;
    }
    if (isQueued || collectsVotes(transaction)) {
      QueryRepeater repeater = new QueryRepeater(this, senderId, query);
      transaction.addReleaseListener(repeater);
      if (isQueued) {
        transaction.addVoteListener(repeater);
      }
    }
    if (!hasSentVote) {
      // The vote may take long, and the sender withholds its other queries until it has an answer.
      sender.accept(null);
    }
  }

  private void applyReport(ShardMessage.VoteReport report) {
    if (report.vote() == null) {
      return;
    }
    ShardTransaction transaction = registry.findTransaction(report.txnId());
    if (transaction == null
        || !needsVote(transaction, report.senderShardId())
        || transaction.getStartTimestamp() != report.startTimestamp()) {
      return;
    }
    if (report.vote() instanceof Vote.Prepared prepared) {
      recordPreparedVote(transaction, report.senderShardId(), prepared.timestamp());
    } else if (report.vote() instanceof Vote.Committed committed) {
      decideTransaction(transaction, committed.commitTimestamp());
    } else if (report.vote() instanceof Vote.Refused) {
      decideTransaction(transaction, ShardMessage.ABORTED);
    } else {
      // A commit is forgotten only after this shard has logged it. So the transaction aborted, or
      // this leader is deposed. Only the log can tell which, so the abort waits for it.
      participant.getVoter().proposeAbort(transaction, report.vote());
    }
  }

  private void recordPreparedVote(ShardTransaction transaction, int shardId, long timestamp) {
    ShardCommand.Prepare prepare = Objects.requireNonNull(transaction.getPrepare());
    Int2LongOpenHashMap votes = transaction.getRecoveredVotes();
    votes.put(context.shardId, prepare.timestamp());
    votes.put(shardId, timestamp);
    if (votes.size() == prepare.participants().length) {
      decideTransaction(transaction, votes.values().longStream().max().orElseThrow());
    }
  }

  private void decideTransaction(ShardTransaction transaction, long commitTimestamp) {
    recoveredCounter.increment();
    participant.getVoter().decideTransaction(transaction.getTxnId(), commitTimestamp);
  }
}
