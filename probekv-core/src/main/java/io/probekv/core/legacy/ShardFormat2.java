package io.probekv.core.legacy;

import io.probekv.core.expiry.ExpiryCutoff;
import io.probekv.core.shard.state.ShardCommand;
import io.probekv.core.shard.state.ShardMetadata;
import io.probekv.protocol.Key;
import io.probekv.protocol.stripe.StripedKey;
import io.probekv.protocol.wire.Codec;
import io.probekv.protocol.wire.Fixed;
import java.util.List;

/**
 * Reads the log entries and metadata of shard format 2, whose cutoffs name locked keys without
 * their expiry times. These declarations must never change.
 */
public final class ShardFormat2 {
  public static final int VERSION = 2;

  private static final Codec<Metadata> METADATA_CODEC = Codec.of(Metadata.class);

  /** An {@link ExpiryCutoff} that exempts every value of {@code lockedKeys}. */
  public record Cutoff(@Fixed long timestamp, long shardTime, List<Key> lockedKeys) {
    ExpiryCutoff upgrade() {
      return new ExpiryCutoff(
          timestamp,
          shardTime,
          lockedKeys.stream()
              .map(key -> new ExpiryCutoff.LockedValue(key, ExpiryCutoff.LockedValue.ANY_EXPIRY))
              .toList());
    }
  }

  private record Metadata(
      int formatVersion,
      int firstSlot,
      int endSlot,
      long minStartTimestamp,
      long maxReadTimestamp,
      long maxTimestamp,
      long forgottenTimestamp,
      long shardTime,
      Cutoff cutoff,
      long earliestExpiry,
      List<StripedKey> stripedKeys,
      List<ShardCommand.Prepare> prepares,
      List<ShardCommand.Outcome> unloggedOutcomes,
      List<ShardCommand.Fence> fences) {}

  private ShardFormat2() {}

  /** Returns whether the metadata in {@code bytes} starts with this version. */
  public static boolean hasVersion(byte[] bytes) {
    return bytes.length > 0 && bytes[0] == VERSION;
  }

  /** Returns {@code batch}, which has this or the current version, in the current version. */
  public static ShardCommand.Batch upgradeBatch(ShardCommand.Batch batch) {
    return batch.formatVersion() != VERSION
        ? batch
        : new ShardCommand.Batch(
            batch.commands().stream().map(ShardFormat2::upgradeCommand).toList());
  }

  private static ShardCommand upgradeCommand(ShardCommand command) {
    return command instanceof ShardCommand.Format2Expire expire
        ? new ShardCommand.Expire(expire.cutoff().upgrade())
        : command;
  }

  public static ShardMetadata decodeMetadata(byte[] bytes) {
    Metadata metadata = METADATA_CODEC.decode(bytes);
    return new ShardMetadata(
        ShardMetadata.FORMAT_VERSION,
        metadata.firstSlot(),
        metadata.endSlot(),
        metadata.minStartTimestamp(),
        metadata.maxReadTimestamp(),
        metadata.maxTimestamp(),
        metadata.forgottenTimestamp(),
        metadata.shardTime(),
        metadata.cutoff().upgrade(),
        metadata.earliestExpiry(),
        metadata.stripedKeys(),
        metadata.prepares(),
        metadata.unloggedOutcomes(),
        metadata.fences(),
        List.of(),
        List.of(),
        List.of());
  }
}
