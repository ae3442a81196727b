package io.probekv.core.shard.state;

import io.probekv.core.expiry.ExpiryCutoff;
import io.probekv.core.legacy.ShardFormat1;
import io.probekv.core.legacy.ShardFormat2;
import io.probekv.core.storage.Store;
import io.probekv.core.storage.StoreKeys;
import io.probekv.core.storage.StoreWriter;
import io.probekv.protocol.stripe.StripedKey;
import io.probekv.protocol.wire.ClusterVersions;
import io.probekv.protocol.wire.Codec;
import io.probekv.protocol.wire.Since;
import java.util.List;
import java.util.Objects;

/** A shard's state apart from its keys and commit outcomes, as a checkpoint stores it. */
public record ShardMetadata(
    int formatVersion,
    int firstSlot,
    int endSlot,
    long minStartTimestamp,
    long maxReadTimestamp,
    long maxTimestamp,
    long forgottenTimestamp,
    long shardTime,
    ExpiryCutoff cutoff,
    long earliestExpiry,
    List<StripedKey> stripedKeys,
    List<ShardCommand.Prepare> prepares,
    List<ShardCommand.Outcome> unloggedOutcomes,
    List<ShardCommand.Fence> fences,
    @Since(ClusterVersions.SECOND) List<StripedKey> confirmedStripes,
    @Since(value = ClusterVersions.SECOND, section = 3, ignorable = true)
        List<ShardCommand.ServedSlots> servedSlots,
    @Since(value = ClusterVersions.SECOND, section = 3, ignorable = true)
        List<Long> exemptStartTimestamps) {
  public static final int FORMAT_VERSION = 3;
  static final String DIRECTORY = "shard";

  private static final Codec<ShardMetadata> CODEC = Codec.of(ShardMetadata.class);

  public ShardMetadata {
    requireKnownVersion(formatVersion);
  }

  static void requireKnownVersion(int formatVersion) {
    if (formatVersion != FORMAT_VERSION) {
      throw new IllegalArgumentException(
          "shard format version is " + formatVersion + ", expected " + FORMAT_VERSION);
    }
  }

  /** Returns the metadata of a shard that has taken part in no transaction. */
  static ShardMetadata createInitial(
      int firstSlot,
      int endSlot,
      long maxReadTimestamp,
      long maxTimestamp,
      long shardTime,
      ExpiryCutoff cutoff,
      long earliestExpiry,
      List<StripedKey> stripedKeys,
      List<StripedKey> confirmedStripes) {
    return new ShardMetadata(
        FORMAT_VERSION,
        firstSlot,
        endSlot,
        0,
        maxReadTimestamp,
        maxTimestamp,
        0,
        shardTime,
        cutoff,
        earliestExpiry,
        stripedKeys,
        List.of(),
        List.of(),
        List.of(),
        confirmedStripes,
        List.of(),
        List.of());
  }

  static ShardMetadata readFrom(Store store, int shardId) {
    byte[] bytes =
        Objects.requireNonNull(store.get(getStoreKey(shardId)), "no metadata for shard " + shardId);
    if (ShardFormat1.hasVersion(bytes)) {
      return ShardFormat1.decodeMetadata(bytes);
    }
    return ShardFormat2.hasVersion(bytes)
        ? ShardFormat2.decodeMetadata(bytes)
        : CODEC.decode(bytes);
  }

  void writeTo(StoreWriter writer, int shardId) {
    writer.put(getStoreKey(shardId), CODEC.encode(this));
  }

  private static byte[] getStoreKey(int shardId) {
    return StoreKeys.encodeMetadataKey(shardId, DIRECTORY + "/state");
  }
}
