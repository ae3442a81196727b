package io.probekv.core.shard.recovery;

import io.probekv.core.runtime.Interval;
import io.probekv.core.runtime.ShardBroadcast;
import io.probekv.core.shard.commit.Participant;
import io.probekv.core.shard.environment.LeaderComponent;
import io.probekv.core.shard.leader.LeaderContext;
import io.probekv.core.shard.locking.ShardTransaction;
import io.probekv.protocol.Key;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.ShardInfo;
import io.probekv.protocol.peer.ShardMessage;
import io.probekv.protocol.wire.ClusterVersions;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Aborts the transactions that are in doubt over a shard that an accepted loss has ended.
 *
 * <p>A participant that the map lacks may instead be new. But a shard keeps its first slot for
 * good, so if the map's shards confirm all slots as theirs, no other shard from before that check
 * remains. It asks one shard at a time, in the order of the slots. See
 * journal/bugs/in-doubt-over-lost-child.md.
 */
public final class LostVoteResolver implements LeaderComponent {
  private static final long CHECK_INTERVAL_MS = 1000;

  private final LeaderContext context;
  private final Participant participant;
  private final Interval checkInterval = new Interval(CHECK_INTERVAL_MS);

  /** The attempts that precede the current check, with their start timestamps. */
  private final Map<ShardTransaction, Long> checkedAttempts = new LinkedHashMap<>();

  private long nonce;
  private long epochId;
  private int nextSlot;

  public LostVoteResolver(LeaderContext context, Participant participant) {
    this.context = context;
    this.participant = participant;
  }

  @Override
  public Class<ShardMessage.SlotsMessage> getMessageFamily() {
    return ShardMessage.SlotsMessage.class;
  }

  @Override
  public void handleMessage(int senderId, ShardMessage message) {
    if (message instanceof ShardMessage.QuerySlots query) {
      answerQuery(senderId, query);
    } else {
      handleReport((ShardMessage.SlotsReport) message);
    }
  }

  @Override
  public void tick() {
    if (getMap().getEpochId() == 0
        || context.environment.clusterVersion.getAsInt() < ClusterVersions.FOURTH
        || !checkInterval.tryStart(context.loop.getMonotonicMs())) {
      return;
    }
    List<ShardTransaction> blocked = listBlockedTransactions();
    checkedAttempts.keySet().retainAll(Set.copyOf(blocked));
    if (checkedAttempts.isEmpty() || epochId != getMap().getEpochId()) {
      blocked.forEach(attempt -> checkedAttempts.put(attempt, attempt.getStartTimestamp()));
      nonce = blocked.isEmpty() ? 0 : context.loop.getRandom().nextLong();
      epochId = getMap().getEpochId();
      nextSlot = 0;
    }
    if (!checkedAttempts.isEmpty()) {
      sendQuery();
    }
  }

  private ClusterMap getMap() {
    return context.environment.router.getClusterMap();
  }

  /** Returns those that are in doubt, and lack the vote of a shard that the map lacks. */
  private List<ShardTransaction> listBlockedTransactions() {
    List<ShardTransaction> inDoubt = new ArrayList<>();
    for (ShardTransaction transaction : participant.getLocks().getRegistry().getTransactions()) {
      if (transaction.getPhase() == ShardTransaction.Phase.PREPARED
          && transaction.getInDoubtCheckCount() > 0) {
        inDoubt.add(transaction);
      }
    }
    if (!inDoubt.isEmpty()) {
      IntSet mappedIds = IntOpenHashSet.toSet(getMap().shards().stream().mapToInt(ShardInfo::id));
      mappedIds.add(context.shardId);
      inDoubt.removeIf(
          transaction ->
              IntStream.of(Objects.requireNonNull(transaction.getPrepare()).participants())
                  .allMatch(id -> mappedIds.contains(id) || transaction.hasRecoveredVote(id)));
    }
    return inDoubt;
  }

  private void sendQuery() {
    ShardBroadcast.sendToReplicas(
        context.loop,
        context.environment.router,
        new ShardMessage.QuerySlots(getMap().findShard(nextSlot).id(), context.shardId, nonce));
  }

  /** A deposed leader may have missed a split. */
  private void answerQuery(int senderId, ShardMessage.QuerySlots query) {
    context.replica.confirmLeadership(
        () ->
            context.loop.send(
                senderId,
                new ShardMessage.SlotsReport(
                    query.senderShardId(), context.shardId, query.nonce(), context.getEndSlot())));
  }

  private void handleReport(ShardMessage.SlotsReport report) {
    if (checkedAttempts.isEmpty() || report.nonce() != nonce || epochId != getMap().getEpochId()) {
      return;
    }
    ShardInfo expected = getMap().findShard(nextSlot);
    if (report.senderShardId() != expected.id() || report.endSlot() != expected.endSlot()) {
      return;
    }
    nextSlot = report.endSlot();
    if (nextSlot < Key.SLOT_COUNT) {
      sendQuery();
      return;
    }
    for (ShardTransaction transaction : listBlockedTransactions()) {
      if (Objects.equals(checkedAttempts.get(transaction), transaction.getStartTimestamp())) {
        participant.getVoter().decideTransaction(transaction.getTxnId(), ShardMessage.ABORTED);
      }
    }
    checkedAttempts.clear();
  }
}
