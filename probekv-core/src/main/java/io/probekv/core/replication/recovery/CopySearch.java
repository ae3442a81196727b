package io.probekv.core.replication.recovery;

import io.probekv.core.replication.EmptyGroup;
import io.probekv.core.replication.KeyRanges;
import io.probekv.core.replication.context.HostContext;
import io.probekv.core.replication.context.Timeouts;
import io.probekv.core.replication.state.ReplicaState;
import io.probekv.core.replication.state.StoredState;
import io.probekv.protocol.peer.RaftMessage;
import io.probekv.protocol.peer.RaftMessage.CopyReply;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Asks every server for a copy of a group before a {@link Recovery} reports a loss. A server that
 * missed its removal still has a replica, and one that missed a split has the keys in the parent.
 */
final class CopySearch {
  /** A server that has not answered for this long counts as down. Members are required anyway. */
  private static final long TIMEOUT_MS = 2L * Timeouts.RECOVERY_POLL_MS;

  /** A server whose retained copy has no commit after {@code timestamp}. */
  record Holder(int serverId, long timestamp) {}

  private record Answer(CopyReply reply, long receivedAtMs) {}

  private final HostContext context;
  private final int groupId;
  private final StoredState storedState;
  private final Map<Integer, Answer> answers = new TreeMap<>();

  /** {@code Long.MAX_VALUE} while no search runs. */
  private long deadlineMs = Long.MAX_VALUE;

  CopySearch(ReplicaState state) {
    context = state.context();
    groupId = state.groupId();
    storedState = state.storedState();
  }

  /** Starts the search, or repeats its queries once in each poll interval. */
  void sendQueriesIfDue(long nonce) {
    if (deadlineMs != Long.MAX_VALUE && context.getNowMs() % Timeouts.RECOVERY_POLL_MS != 0) {
      return;
    }
    EmptyGroup group = context.listener.createEmptyGroup(groupId);
    if (group == null) {
      return;
    }
    deadlineMs = Math.min(deadlineMs, context.getNowMs() + TIMEOUT_MS);
    answers.values().removeIf(answer -> answer.receivedAtMs() < context.getNowMs() - TIMEOUT_MS);
    RaftMessage query =
        new RaftMessage.CopyQuery(
            groupId, nonce, KeyRanges.encodeRanges(group.ranges()), null, null);
    getRecipientIds().forEach(serverId -> context.loop.send(serverId, query));
    // These servers may know of a child that this server's map lacks.
    Set<Integer> mapServerIds = new TreeSet<>(listServers(CopyReply::hasOverlap));
    mapServerIds.addAll(context.listener.listKnownMembers(groupId));
    for (int serverId : mapServerIds) {
      context.notifyListener(listener -> listener.mergeMapOf(serverId));
    }
  }

  void stopSearch() {
    deadlineMs = Long.MAX_VALUE;
    answers.clear();
  }

  void recordReply(int from, CopyReply reply) {
    answers.put(from, new Answer(reply, context.getNowMs()));
  }

  /**
   * Returns whether every server has answered, or all but one that is down. Two could be a quorum
   * of a membership that only the lost disks knew. A group outside the map has no search.
   */
  boolean isComplete() {
    return context.listener.findKnownGroup(groupId) == null
        || listSilentServers().size() <= (context.getNowMs() >= deadlineMs ? 1 : 0);
  }

  boolean isOverdue() {
    return context.getNowMs() >= deadlineMs && !isComplete();
  }

  List<Integer> listSilentServers() {
    return getRecipientIds().stream().filter(serverId -> !answers.containsKey(serverId)).toList();
  }

  List<Integer> listServers(Predicate<CopyReply> condition) {
    return answers.entrySet().stream()
        .filter(entry -> condition.test(entry.getValue().reply()))
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Of equal retained copies, every server chooses the one with the lowest server id. */
  @Nullable Holder findNewestHolder() {
    return Stream.concat(
            Stream.of(new Holder(context.serverId, storedState.getRecord().getRetainedTimestamp())),
            answers.entrySet().stream()
                .map(
                    entry ->
                        new Holder(entry.getKey(), entry.getValue().reply().retainedTimestamp())))
        .filter(holder -> holder.timestamp() != 0)
        .max(
            Comparator.comparingLong(Holder::timestamp)
                .thenComparingInt(holder -> -holder.serverId()))
        .orElse(null);
  }

  private Set<Integer> getRecipientIds() {
    Set<Integer> serverIds = new TreeSet<>(context.listener.listKnownServers());
    serverIds.addAll(context.listener.listKnownMembers(groupId));
    serverIds.remove(context.serverId);
    return serverIds;
  }
}
