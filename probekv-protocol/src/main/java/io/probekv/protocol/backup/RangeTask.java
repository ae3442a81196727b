package io.probekv.protocol.backup;

import io.probekv.protocol.Key;
import io.probekv.protocol.wire.ClusterVersions;
import io.probekv.protocol.wire.Fixed;
import io.probekv.protocol.wire.Since;
import java.util.List;

/**
 * One step of a {@link BackupJob}, whose ranges of slots the servers divide among them. Processing
 * a range twice is harmless.
 *
 * @param taskId random; it tells two attempts apart
 * @param timestamp the restored one, or 0
 * @param ownerId that of a restore's write mode, or 0
 * @param startTimestamp the restore has loaded no key before it; 0 if unknown
 * @param skippedSlots those that the restore must neither load nor compare
 */
public record RangeTask(
    @Fixed long taskId,
    Action action,
    String location,
    @Fixed long backupId,
    int threadCount,
    Key prefix,
    long timestamp,
    long ownerId,
    @Since(value = ClusterVersions.FOURTH, ignorable = true) long startTimestamp,
    @Since(ClusterVersions.FOURTH) List<Slots> skippedSlots) {
  /** The slots of one shard. */
  public record Slots(int firstSlot, int endSlot) {}

  /** What a server does with a range. */
  public enum Action {
    EXPORT,
    VERIFY,
    LOAD
  }

  /** A range that is done. */
  public record Result(int rangeIndex, long keyCount) {}
}
