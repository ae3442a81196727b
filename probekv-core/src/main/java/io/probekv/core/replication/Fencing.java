package io.probekv.core.replication;

import io.probekv.protocol.peer.Incarnation;
import io.probekv.protocol.peer.LogEntry;
import io.probekv.protocol.peer.RaftMessage;
import java.util.List;

/**
 * A replica's durable record of each member's newest {@link Incarnation}, and the refusal of all
 * others.
 *
 * <p>A recovering replica claims a new incarnation, and counts only after every other member has
 * recorded it, or, for a learner, after it is committed in the log. A replaced process therefore
 * finds no member to form a quorum with. The records reach later replicas through recovery replies,
 * appends to learners, snapshots and forks. See journal/incarnation-fencing.md.
 */
final class Fencing {
  private final Replica replica;
  private final HostContext context;
  private Incarnation own;
  private int pendingSyncCount;

  Fencing(Replica replica) {
    this.replica = replica;
    context = replica.context;
    Incarnation stored = replica.getHardState().findIncarnation(context.serverId);
    own = createOwnIncarnation(stored == null ? 0 : stored.number());
  }

  private Incarnation createOwnIncarnation(long number) {
    return new Incarnation(context.serverId, number, context.logStore.getContinuityId());
  }

  Incarnation getOwnIncarnation() {
    return own;
  }

  List<Incarnation> getIncarnations() {
    return replica.getHardState().incarnations();
  }

  /** Replaces the own incarnation by one whose number exceeds {@code previousNumber}. */
  void claimIncarnationAfter(long previousNumber) {
    own = createOwnIncarnation(previousNumber + 1);
    saveIncarnation(own);
  }

  /**
   * Records {@code sender} if it is new. If it has been replaced, tells it so and returns false.
   */
  boolean admitSender(Incarnation sender) {
    recordIfNewer(sender);
    Incarnation current = replica.getHardState().findIncarnation(sender.serverId());
    if (current == null || current.continuityId() == sender.continuityId()) {
      return true;
    }
    context.loop.send(sender.serverId(), new RaftMessage.Fenced(replica.groupId, current));
    return false;
  }

  boolean isReplaced(Incarnation incarnation) {
    Incarnation current = replica.getHardState().findIncarnation(incarnation.serverId());
    return current != null && current.continuityId() != incarnation.continuityId();
  }

  /** Adopts what server {@code from} has recorded, which may show that this replica is replaced. */
  void mergeIncarnations(int from, List<Incarnation> incarnations) {
    for (Incarnation incarnation : incarnations) {
      if (incarnation.serverId() != context.serverId
          || incarnation.continuityId() == own.continuityId()) {
        recordIfNewer(incarnation);
      } else if (incarnation.number() >= own.number()) {
        handleReplacement(from, incarnation);
      }
    }
  }

  /** Must precede the append of {@code entries}, so that no entry is durable before its record. */
  void mergeLoggedIncarnations(int from, List<LogEntry> entries) {
    for (int i = 0; i < entries.size(); i++) {
      LogEntry entry = entries.get(i);
      if (entry.type() == EntryTypes.INCARNATION) {
        mergeLeaderIncarnations(
            from, List.of(EntryTypes.INCARNATION_CODEC.decode(entry.payload())));
      }
    }
  }

  /**
   * Like {@link #mergeIncarnations}, for those of a leader's log or snapshot. Each also replaces
   * another disk's claim of the same number, which cannot have finished without that leader.
   */
  void mergeLeaderIncarnations(int from, List<Incarnation> incarnations) {
    mergeIncarnations(from, incarnations);
    for (Incarnation incarnation : incarnations) {
      Incarnation current = replica.getHardState().findIncarnation(incarnation.serverId());
      if (incarnation.serverId() != context.serverId
          && current != null
          && current.number() == incarnation.number()
          && !current.equals(incarnation)) {
        saveIncarnation(incarnation);
        replica.discardResponses(incarnation.serverId(), incarnation.continuityId());
      }
    }
  }

  private void handleReplacement(int from, Incarnation successor) {
    Recovery recovery = replica.getRecovery();
    if (recovery != null) {
      recovery.restartAfter(successor);
      return;
    }
    // The next start must recover every replica, because the successor may have voted in any group.
    context.logStore.revokeContinuity();
    throw new ProcessReplacedException(context.serverId, replica.groupId, from);
  }

  private void recordIfNewer(Incarnation incarnation) {
    int serverId = incarnation.serverId();
    Incarnation previous = replica.getHardState().findIncarnation(serverId);
    if (incarnation.number() <= (previous == null ? 0 : previous.number())) {
      return;
    }
    saveIncarnation(incarnation);
    if (serverId == context.serverId) {
      own = incarnation;
    } else if (previous == null || previous.continuityId() != incarnation.continuityId()) {
      replica.discardResponses(serverId, incarnation.continuityId());
    }
  }

  private void saveIncarnation(Incarnation incarnation) {
    replica.saveHardState(replica.getHardState().withIncarnation(incarnation));
    pendingSyncCount++;
    context.logStore.sync(() -> pendingSyncCount--);
  }

  boolean isDurable() {
    return pendingSyncCount == 0;
  }

  /** Runs {@code task} once the current records are durable, unless the replica closes first. */
  void runWhenDurable(Runnable task) {
    if (isDurable()) {
      task.run();
      return;
    }
    context.logStore.sync(
        () -> {
          if (!replica.isClosed()) {
            task.run();
          }
        });
  }
}
