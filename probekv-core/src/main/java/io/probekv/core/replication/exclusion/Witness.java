package io.probekv.core.replication.exclusion;

import io.probekv.core.replication.context.HostContext;
import io.probekv.protocol.peer.Exclusion.Decision;
import io.probekv.protocol.peer.Exclusion.Ticket;
import io.probekv.protocol.peer.RaftMessage;
import io.probekv.protocol.wire.Codec;
import io.probekv.protocol.wire.Fixed;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A server's decisions on the exclusion records of other servers: each is either revoked or
 * claimed, whichever is proposed first.
 *
 * <p>A ticket names the disk's continuity id, so a witness whose disk may be old decides nothing on
 * earlier records. It keeps the newest {@link #MAX_DECISION_COUNT} decisions, and refuses the
 * tickets from before them.
 */
public final class Witness {
  public static final int MAX_DECISION_COUNT = 8192;

  /** One stored decision. */
  public record Entry(@Fixed long exclusionId, Decision decision) {}

  /** The hard state of {@link RaftMessage.WitnessRequest#GROUP_ID}, with the oldest entry first. */
  public record StoredDecisions(long decisionCount, List<Entry> entries) {}

  private static final Codec<StoredDecisions> CODEC = Codec.of(StoredDecisions.class);

  private final HostContext context;
  private final Map<Long, Decision> decisionsById = new LinkedHashMap<>();
  private long decisionCount;
  private long durableDecisionCount;
  private boolean isSyncPending;

  /** The requests that wait for the next sync. The sender of one that does not fit repeats it. */
  private final Set<PendingRequest> pendingRequests = new LinkedHashSet<>();

  private record PendingRequest(int from, RaftMessage.WitnessRequest request) {}

  public Witness(HostContext context, byte @Nullable [] hardState) {
    this.context = context;
    if (hardState != null) {
      StoredDecisions stored = CODEC.decode(hardState);
      stored.entries().forEach(entry -> decisionsById.put(entry.exclusionId(), entry.decision()));
      decisionCount = stored.decisionCount();
      durableDecisionCount = decisionCount;
    }
  }

  public void handleRequest(int from, RaftMessage.WitnessRequest request) {
    Ticket ticket = request.ticket();
    if (ticket == null || !isValid(ticket)) {
      sendReply(from, request, Decision.NONE);
      return;
    }
    if (decisionsById.putIfAbsent(request.exclusionId(), request.proposal()) == null) {
      decisionCount++;
      if (decisionsById.size() > MAX_DECISION_COUNT) {
        decisionsById.remove(decisionsById.keySet().iterator().next());
      }
    }
    if (pendingRequests.size() < MAX_DECISION_COUNT) {
      pendingRequests.add(new PendingRequest(from, request));
    }
    if (!isSyncPending) {
      isSyncPending = true;
      context.loop.runAtTurnEnd(this::answerPendingRequests);
    }
  }

  private boolean isValid(Ticket ticket) {
    return ticket.continuityId() == context.logStore.getContinuityId()
        && decisionCount - ticket.decisionCount() < MAX_DECISION_COUNT;
  }

  /** Saves all new decisions in one write. */
  private void answerPendingRequests() {
    List<Runnable> replies = new ArrayList<>();
    for (PendingRequest pending : pendingRequests) {
      Decision decision =
          decisionsById.getOrDefault(pending.request().exclusionId(), Decision.NONE);
      replies.add(() -> sendReply(pending.from(), pending.request(), decision));
    }
    pendingRequests.clear();
    long savedCount = decisionCount;
    Runnable onDurable =
        () -> {
          durableDecisionCount = savedCount;
          replies.forEach(Runnable::run);
          isSyncPending = !pendingRequests.isEmpty();
          if (isSyncPending) {
            answerPendingRequests();
          }
        };
    if (savedCount == durableDecisionCount) {
      onDurable.run();
      return;
    }
    List<Entry> entries = new ArrayList<>();
    decisionsById.forEach((id, decision) -> entries.add(new Entry(id, decision)));
    context.logStore.saveHardState(
        RaftMessage.WitnessRequest.GROUP_ID,
        CODEC.encode(new StoredDecisions(savedCount, entries)));
    context.logStore.sync(onDurable);
  }

  private void sendReply(int to, RaftMessage.WitnessRequest request, Decision decision) {
    Ticket ticket =
        new Ticket(context.serverId, context.logStore.getContinuityId(), durableDecisionCount);
    context.loop.send(
        to,
        new RaftMessage.WitnessReply(request.groupId(), request.exclusionId(), decision, ticket));
  }
}
