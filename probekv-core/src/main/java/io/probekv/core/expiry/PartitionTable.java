package io.probekv.core.expiry;

import io.probekv.core.storage.StoreKeys;
import io.probekv.core.storage.StoreWriter;
import io.probekv.protocol.wire.Codec;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The expiry partitions that hold keys of one replica, as of a checkpoint. Replicas choose their
 * partitions independently, and a snapshot or split copies the table with the keys.
 *
 * @param earliestMainExpiry a lower bound on the expiry times in the main partition
 * @param expiredTime values with an expiry time up to this have expired
 * @param lastOpenedIndex indexes are reused in rotation, long after their range deletions
 */
public record PartitionTable(
    List<Partition> partitions, long earliestMainExpiry, long expiredTime, int lastOpenedIndex) {
  private static final Codec<PartitionTable> CODEC = Codec.of(PartitionTable.class);

  /**
   * Values with similar expiry times, which are deleted together.
   *
   * @param expiryLimit no value with a later expiry time is added
   * @param minStamp the least of its values' stamps
   */
  public record Partition(
      int index, long expiryLimit, long minExpiry, long maxExpiry, long minStamp) {}

  /** Returns the table of {@code shardId}, or null if the replica has never used a partition. */
  public static @Nullable PartitionTable readFrom(
      Function<byte[], byte @Nullable []> readValue, int shardId) {
    byte[] bytes = readValue.apply(encodeKey(shardId));
    return bytes == null ? null : CODEC.decode(bytes);
  }

  void writeTo(StoreWriter writer, int shardId) {
    writer.put(encodeKey(shardId), CODEC.encode(this));
  }

  /** Returns one bit for each partition's index, apart from the main partition's. */
  public int computeMask() {
    return computeExpiredMask(Long.MAX_VALUE);
  }

  /** Returns the mask of the partitions that have no expiry time after {@code shardTime}. */
  int computeExpiredMask(long shardTime) {
    int mask = 0;
    for (Partition partition : partitions) {
      mask |= partition.maxExpiry() <= shardTime ? 1 << partition.index() : 0;
    }
    return mask;
  }

  long findEarliestExpiry() {
    return partitions.stream().mapToLong(Partition::minExpiry).min().orElse(ExpirySweeper.NEVER);
  }

  private static byte[] encodeKey(int shardId) {
    return StoreKeys.encodeMetadataKey(shardId, "shard/partitions");
  }
}
