package io.probekv.core.replication.state;

import io.probekv.core.replication.context.HostContext;
import io.probekv.core.replication.format.HardState;
import io.probekv.core.replication.format.ReplicaRecord;
import io.probekv.core.storage.LogStore;
import io.probekv.protocol.peer.LogPosition;
import io.probekv.protocol.peer.RaftMessage;
import io.probekv.protocol.peer.RaftMessage.DiskState;
import io.probekv.protocol.peer.RaftMessage.ForkPoint;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a replica's disk is proven current, and what a lost disk may have held. Without
 * that proof the replica is recovering: it neither votes nor counts toward a quorum.
 */
public final class RecoveryStatus {
  /** A server that has missed more generations of splits recovers like an empty disk. */
  private static final int MAX_ANCESTOR_COUNT = 32;

  private final HostContext context;
  private final int groupId;
  private final HardStateStore hardStateStore;
  private final StoredState storedState;
  private @Nullable ForkPoint forkPoint;
  private boolean isRecovering;

  RecoveryStatus(HostContext context, HardStateStore hardStateStore, StoredState storedState) {
    this.context = context;
    this.hardStateStore = hardStateStore;
    this.storedState = storedState;
    groupId = storedState.getRecord().groupId();
    ForkPoint localForkPoint = storedState.getRecord().forkPoint();
    forkPoint =
        localForkPoint != null
            ? localForkPoint
            : hardStateStore.getHardState().getHistory().forkPoint();
  }

  /**
   * Makes the decision at the start. {@code storedLog} is null for a replica that is new to the
   * log.
   */
  public void checkDisk(LogStore.@Nullable RecoveredLog storedLog) {
    HardState hardState = hardStateStore.getHardState();
    ReplicaRecord record = storedState.getRecord();
    boolean isStoreBehindLog =
        storedLog != null && storedLog.firstIndex() > record.applied().index() + 1;
    long continuityId = context.logStore.getContinuityId();
    boolean isProven =
        hardState.continuityId() == continuityId || record.creationContinuityId() == continuityId;
    boolean existedBeforeStart = storedLog != null || record.creationContinuityId() != 0;
    boolean hasLostData =
        isStoreBehindLog || (!isProven && existedBeforeStart && context.logStore.hasLostWrites());
    if (hasLostData) {
      hardState = hardState.withLostData();
    }
    if (hasLostData || storedLog == null) {
      hardStateStore.saveHardState(hardState);
    }
    isRecovering = !isProven || hardState.hasLostData();
  }

  /** Starts a recovery although the disk was proven current. This alone is not stored. */
  public void markRecovering() {
    isRecovering = true;
  }

  public boolean isRecovering() {
    return isRecovering;
  }

  /**
   * Queues the write of the proof that the disk is current, with a log that ends at {@code
   * lastIndex}.
   */
  public void markRecovered(long lastIndex) {
    isRecovering = false;
    HardState hardState = hardStateStore.getHardState();
    hardStateStore.saveHardState(
        hardState.withRecoveryFinished(
            context.logStore.getContinuityId(),
            hasOnlyMissedFork() ? 0 : lastIndex,
            getDiskState() == DiskState.INTACT));
    publishLostIndex();
  }

  public boolean mayHaveAppliedOnLostDisk(long index) {
    return isRecovering || index <= hardStateStore.getHardState().recoveredIndex();
  }

  public DiskState getDiskState() {
    HardState hardState = hardStateStore.getHardState();
    if (hasEverBeenProven()) {
      return hardState.hasLostData() ? DiskState.OUTDATED : DiskState.INTACT;
    }
    // A server that missed a fork has lost nothing, unless it has had a replica since.
    return hardState.hasLostData()
            || forkPoint == null
            || context.diskHistory.mayHaveForkedOnLostDisk(forkPoint)
        ? DiskState.RECREATED
        : DiskState.INTACT;
  }

  private boolean hasEverBeenProven() {
    return hardStateStore.getHardState().continuityId() != 0
        || storedState.getRecord().creationContinuityId() != 0;
  }

  /**
   * Returns whether this is provably the server's first replica of the group. Like a replica that a
   * proven parent forks, it then has no vote or acknowledgement that it could have forgotten.
   */
  public boolean hasOnlyMissedFork() {
    return !hasEverBeenProven()
        && !hardStateStore.getHardState().hasLostData()
        && forkPoint != null
        && context.diskHistory.isProvenSince(forkPoint);
  }

  /** Returns a tombstone that keeps this replica's proof, for the children of its group. */
  public HardState createTombstone(RaftMessage.Removed removal) {
    HardState hardState = hardStateStore.getHardState();
    return (forkPoint == null
            ? hardState
            : hardState.withHistory(hardState.getHistory().withForkPoint(forkPoint)))
        .withTombstone(removal, isRecovering ? 0 : context.logStore.getContinuityId());
  }

  public @Nullable ForkPoint getForkPoint() {
    return forkPoint;
  }

  /** Returns the origin of a child that the entry at {@code position} forks. */
  public ForkPoint createChildForkPoint(LogPosition position) {
    return new ForkPoint(
        groupId,
        position.index(),
        position.term(),
        forkPoint == null ? List.of() : forkPoint.streamForks().limit(MAX_ANCESTOR_COUNT).toList());
  }

  public void setForkPoint(ForkPoint point) {
    if (!point.equals(forkPoint)) {
      forkPoint = point;
      HardState hardState = hardStateStore.getHardState();
      hardStateStore.saveHardState(
          hardState.withHistory(hardState.getHistory().withForkPoint(point)));
    }
  }

  public void publishLostIndex() {
    HardState hardState = hardStateStore.getHardState();
    context.diskHistory.setForkLimits(
        groupId,
        forkPoint,
        hardState.term(),
        getDiskState() == DiskState.INTACT ? hardState.lostIndex() : Long.MAX_VALUE,
        isRecovering ? Long.MAX_VALUE : hardState.recoveredIndex());
  }
}
