package io.probekv.protocol.peer;

import io.probekv.protocol.LockMode;
import io.probekv.protocol.TxnId;
import io.probekv.protocol.wire.Fixed;
import java.util.List;

/**
 * A path between two stalled locks. The first step's transaction holds {@code source}, and each
 * later one holds the lock that the previous one waits for.
 *
 * @param round the earliest detection period in which one of its steps was observed
 */
public record Shortcut(long round, LockId source, List<Step> steps) {
  /**
   * A lock that has waiters, or the vertex between a transaction's held and awaited locks.
   *
   * @param epoch identifies its lock table
   * @param serial negative for a transaction's vertex
   */
  public record LockId(
      int serverId, int shardId, @Fixed long epoch, long serial, boolean hasManyHolders) {
    /** Returns a vertex in this lock's table for the owner of {@code hold}, which is in it too. */
    public LockId createTransactionVertex(StalledHold hold) {
      return new LockId(serverId, shardId, epoch, -hold.serial(), false);
    }

    public boolean isTransactionVertex() {
      return serial < 0;
    }
  }

  /** A hold that has lasted for a whole stall interval. */
  public record StalledHold(TxnId txnId, long serial, LockMode mode) {}

  /**
   * The owner of {@code hold} waits for {@code lock}.
   *
   * @param isHard {@code mode} conflicts with the holders of {@code lock}
   */
  public record Step(
      StalledHold hold,
      @Fixed long age,
      int waitId,
      long waiterSerial,
      LockMode mode,
      boolean isHard,
      LockId lock) {}

  public LockId getTarget() {
    return steps.get(steps.size() - 1).lock();
  }
}
