package io.probekv.core.replication.state;

import io.probekv.core.replication.format.HardState;
import io.probekv.protocol.peer.Exclusion;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * A replica's stored {@link Exclusion}s: its own, which bind it to their holders, and those that it
 * holds for other voters.
 */
public final class Exclusions {
  private final int serverId;
  private final HardStateStore hardStateStore;
  private final IncarnationFencing fencing;
  private List<Exclusion> ownRecords;

  /** The servers without which this replica takes part in no quorum. */
  private int[] requiredIds = {};

  private boolean isReleased;

  Exclusions(int serverId, HardStateStore hardStateStore, IncarnationFencing fencing) {
    this.serverId = serverId;
    this.hardStateStore = hardStateStore;
    this.fencing = fencing;
    updateOwnRecords();
  }

  public List<Exclusion> getRecords() {
    return hardStateStore.getHardState().getHistory().exclusions();
  }

  public List<Exclusion> getOwnRecords() {
    return ownRecords;
  }

  /** Returns the servers that every quorum with this replica must include. Do not modify it. */
  public int[] getRequiredIds() {
    return requiredIds;
  }

  public boolean isBound() {
    return requiredIds.length > 0;
  }

  /** Returns whether {@code peerId} may get this replica's votes and acknowledgements. */
  public boolean maySupport(int peerId) {
    for (int requiredId : requiredIds) {
      if (requiredId != peerId) {
        return false;
      }
    }
    return true;
  }

  /** Ignores the own records until all are revoked, or the process ends. Only an operator may. */
  public void releaseOwnRecords() {
    isReleased = true;
    updateOwnRecords();
  }

  public boolean isReleased() {
    return isReleased;
  }

  /** Takes effect at once. {@link IncarnationFencing#runWhenDurable} waits for the write. */
  public void addRecord(Exclusion added) {
    if (!getRecords().contains(added)) {
      saveRecords(Stream.concat(getRecords().stream(), Stream.of(added)).toList());
    }
  }

  /** Like {@link #addRecord}. */
  public void removeRecords(Predicate<Exclusion> isRemoved) {
    if (getRecords().stream().anyMatch(isRemoved)) {
      saveRecords(getRecords().stream().filter(isRemoved.negate()).toList());
    }
  }

  private void saveRecords(List<Exclusion> records) {
    HardState hardState = hardStateStore.getHardState();
    fencing.saveAndSync(hardState.withHistory(hardState.getHistory().withExclusions(records)));
    updateOwnRecords();
  }

  private void updateOwnRecords() {
    ownRecords = getRecords().stream().filter(record -> record.authorId() == serverId).toList();
    isReleased = isReleased && !ownRecords.isEmpty();
    requiredIds =
        isReleased
            ? new int[0]
            : ownRecords.stream().mapToInt(Exclusion::holderId).distinct().toArray();
  }
}
