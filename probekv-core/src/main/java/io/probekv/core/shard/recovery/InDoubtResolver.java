package io.probekv.core.shard.recovery;

import io.micrometer.core.instrument.Counter;
import io.probekv.core.lock.Lock;
import io.probekv.core.lock.LockOwner;
import io.probekv.core.lock.Waiter;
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
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Decides prepared transactions without their coordinator, from the votes of the other
 * participants.
 */
public final class InDoubtResolver implements LeaderComponent {
  /**
   * With this many transactions waiting for one shard's vote, no more are prepared together with
   * it.
   */
  private static final int MAX_IN_DOUBT_PER_SHARD = 1000;

  /** A participant that is slow to answer must not get the same query at every owner check. */
  private static final int CHECKS_PER_QUERY = 3;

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

  private final LeaderContext context;
  private final Participant participant;
  private final LockService locks;
  private final TransactionRegistry registry;
  private final Counter recoveredCounter;
  private final VoteQueries queries;
  private Map<Integer, List<ShardTransaction>> inDoubtByMissingVote = new HashMap<>();
  private int inDoubtCount;

  public InDoubtResolver(LeaderContext context, Participant participant) {
    this.context = context;
    this.queries = new VoteQueries(context);
    this.participant = participant;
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
      handleReport(senderId, (ShardMessage.VoteReport) message);
    }
  }

  public int getInDoubtCount() {
    return inDoubtCount;
  }

  void queryVotes(ShardTransaction transaction) {
    if (transaction.recordInDoubtCheck() % CHECKS_PER_QUERY != 0) {
      return;
    }
    if (transaction.getPhase() == ShardTransaction.Phase.DEPENDENT) {
      // A chain of dependencies must not take one check period per member.
      transaction.addVoteListener(vote -> queryVotes(transaction));
    }
    sendQueries(transaction);
  }

  /** Asks for the missing votes of {@code transaction}, without counting an owner check. */
  void sendQueries(ShardTransaction transaction) {
    forEachMissingVote(transaction, shardId -> sendQuery(transaction, shardId));
  }

  private void sendQuery(ShardTransaction transaction, int shardId) {
    if (!needsVote(transaction, shardId)) {
      return;
    }
    queries.sendQuery(
        new ShardMessage.QueryVote(
            shardId, context.shardId, transaction.getTxnId(), transaction.getStartTimestamp()));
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
    inDoubtCount = 0;
    inDoubtByMissingVote = new HashMap<>();
    IntOpenHashSet unresolvedShardIds = new IntOpenHashSet();
    for (ShardTransaction transaction : transactions) {
      inDoubtCount += transaction.isReleased() ? 0 : 1;
      forEachMissingVote(
          transaction,
          shardId -> {
            List<ShardTransaction> waiting =
                inDoubtByMissingVote.computeIfAbsent(shardId, unused -> new ArrayList<>());
            waiting.add(transaction);
            if (waiting.size() >= MAX_IN_DOUBT_PER_SHARD) {
              unresolvedShardIds.add(shardId);
            }
          });
    }
    participant.setUnresolvedShards(unresolvedShardIds);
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

    // A queued prepare keeps waiting while its coordinator answers this shard. The sender asks
    // again.
    if (transaction == null
        || transaction.getPhase() != ShardTransaction.Phase.PREPARING
        || transaction.getStartTimestamp() != query.startTimestamp()) {
      participant
          .getFencer()
          .forceVote(
              new ShardCommand.Fence(query.txnId(), query.startTimestamp(), FENCED),
              vote -> sendReport(senderId, query, vote));
    }
    if (transaction != null && !transaction.isReleased()) {
      // The vote may take long, and the sender withholds its other queries until it has an answer.
      sendReport(senderId, query, null);
    }
  }

  private void sendReport(int serverId, ShardMessage.QueryVote query, @Nullable Vote vote) {
    context.loop.send(
        serverId,
        new ShardMessage.VoteReport(
            query.senderShardId(), context.shardId, query.txnId(), query.startTimestamp(), vote));
  }

  private void handleReport(int senderId, ShardMessage.VoteReport report) {
    if (queries.recordAnswer(report.senderShardId(), senderId)) {
      for (ShardTransaction waiting :
          inDoubtByMissingVote.getOrDefault(report.senderShardId(), List.of())) {
        sendQuery(waiting, report.senderShardId());
      }
    }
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

  private void forEachMissingVote(ShardTransaction transaction, IntConsumer action) {
    if (transaction.getPhase() != ShardTransaction.Phase.PREPARED) {
      return;
    }
    int[] participants = Objects.requireNonNull(transaction.getPrepare()).participants();
    if (participants.length > MAX_SYMMETRIC_PARTICIPANTS && participants[0] != context.shardId) {
      action.accept(participants[0]);
      return;
    }
    for (int shardId : participants) {
      if (shardId != context.shardId && !transaction.hasRecoveredVote(shardId)) {
        action.accept(shardId);
      }
    }
  }
}
