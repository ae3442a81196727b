package io.probekv.core.replication.state;

import io.probekv.core.replication.ProcessReplacedException;
import io.probekv.core.replication.context.HostContext;
import io.probekv.core.replication.format.EntryTypes;
import io.probekv.core.replication.format.HardState;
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
 * appends, vote replies, snapshots and forks. See journal/decisions/incarnation-fencing.md.
 */
public final class IncarnationFencing {
  /** Learns at once that a disk has been replaced. */
  public interface Listener {
    /** The earlier votes and acknowledgements of the server of {@code successor} must not count. */
    void onPeerReplaced(Incarnation successor);

    /** A member has recorded {@code successor}, and so refuses the recovering replica's claim. */
    void onClaimSuperseded(Incarnation successor);
  }

  private final HostContext context;
  private final int groupId;
  private final HardStateStore hardStateStore;
  private final RecoveryStatus recoveryStatus;
  private final Listener listener;
  private Incarnation own;
  private int pendingSyncCount;
  private boolean isClosed;

  IncarnationFencing(
      HostContext context,
      int groupId,
      HardStateStore hardStateStore,
      RecoveryStatus recoveryStatus,
      Listener listener) {
    this.context = context;
    this.groupId = groupId;
    this.hardStateStore = hardStateStore;
    this.recoveryStatus = recoveryStatus;
    this.listener = listener;
    Incarnation stored = hardStateStore.getHardState().findIncarnation(context.serverId);
    own = createOwnIncarnation(stored == null ? 0 : stored.number());
  }

  private Incarnation createOwnIncarnation(long number) {
    return new Incarnation(context.serverId, number, context.logStore.getContinuityId());
  }

  public Incarnation getOwnIncarnation() {
    return own;
  }

  public List<Incarnation> getIncarnations() {
    return hardStateStore.getHardState().incarnations();
  }

  /** Replaces the own incarnation by that of {@code number}, which is at least the current one. */
  public void claimIncarnation(long number) {
    own = createOwnIncarnation(number);
    saveAndSync(hardStateStore.getHardState().withClaim(own));
  }

  /**
   * Records {@code sender} if it is new. If it has been replaced, tells it so and returns false.
   */
  public boolean admitSender(Incarnation sender) {
    recordIfNewer(sender);
    Incarnation current = hardStateStore.getHardState().findIncarnation(sender.serverId());
    if (current == null || current.continuityId() == sender.continuityId()) {
      return true;
    }
    context.loop.send(sender.serverId(), new RaftMessage.Fenced(groupId, current));
    return false;
  }

  public boolean isReplaced(Incarnation incarnation) {
    Incarnation current = hardStateStore.getHardState().findIncarnation(incarnation.serverId());
    return current != null && current.continuityId() != incarnation.continuityId();
  }

  /** Adopts what server {@code from} has recorded, which may show that this replica is replaced. */
  public void mergeIncarnations(int from, List<Incarnation> incarnations) {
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
  public void mergeLoggedIncarnations(int from, List<LogEntry> entries) {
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
  public void mergeLeaderIncarnations(int from, List<Incarnation> incarnations) {
    mergeIncarnations(from, incarnations);
    for (Incarnation incarnation : incarnations) {
      Incarnation current = hardStateStore.getHardState().findIncarnation(incarnation.serverId());
      if (incarnation.serverId() != context.serverId
          && current != null
          && current.number() == incarnation.number()
          && !current.equals(incarnation)) {
        saveIncarnation(incarnation);
        listener.onPeerReplaced(incarnation);
      }
    }
  }

  private void handleReplacement(int from, Incarnation successor) {
    boolean isOwnClaim = isClaimOfThisDisk(successor);
    if (recoveryStatus.isRecovering()) {
      if (!isOwnClaim) {
        hardStateStore.saveHardState(hardStateStore.getHardState().withLostData());
      }
      listener.onClaimSuperseded(successor);
      return;
    }
    if (isOwnClaim) {
      // The member took no part in the last recovery.
      claimIncarnation(successor.number() + 1);
      return;
    }
    // The next start must recover every replica, because the successor may have voted in any group.
    context.logStore.revokeContinuity();
    throw new ProcessReplacedException(context.serverId, groupId, from);
  }

  /** Ignores this group's numbers, because a message may carry one that is not durable yet. */
  private boolean isClaimOfThisDisk(Incarnation incarnation) {
    return context.diskHistory.hasClaimed(incarnation)
        || hardStateStore.getHardState().getHistory().ownIncarnations().stream()
            .anyMatch(earlier -> earlier.continuityId() == incarnation.continuityId());
  }

  private void recordIfNewer(Incarnation incarnation) {
    int serverId = incarnation.serverId();
    Incarnation previous = hardStateStore.getHardState().findIncarnation(serverId);
    if (incarnation.number() <= (previous == null ? 0 : previous.number())) {
      return;
    }
    saveIncarnation(incarnation);
    if (serverId == context.serverId) {
      own = incarnation;
    } else if (previous == null || previous.continuityId() != incarnation.continuityId()) {
      listener.onPeerReplaced(incarnation);
    }
  }

  private void saveIncarnation(Incarnation incarnation) {
    saveAndSync(hardStateStore.getHardState().withIncarnation(incarnation));
  }

  /** {@link #runWhenDurable} waits for this write. */
  void saveAndSync(HardState hardState) {
    hardStateStore.saveHardState(hardState);
    pendingSyncCount++;
    context.logStore.sync(() -> pendingSyncCount--);
  }

  public boolean isDurable() {
    return pendingSyncCount == 0;
  }

  /** Runs {@code task} once the current records are durable, unless the replica closes first. */
  public void runWhenDurable(Runnable task) {
    if (isDurable()) {
      task.run();
      return;
    }
    context.logStore.sync(
        () -> {
          if (!isClosed) {
            task.run();
          }
        });
  }

  public void close() {
    isClosed = true;
  }
}
