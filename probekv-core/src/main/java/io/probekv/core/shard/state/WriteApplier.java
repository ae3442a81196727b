package io.probekv.core.shard.state;

import io.probekv.core.expiry.ExpiringKeys;
import io.probekv.core.shard.data.ShardData;
import io.probekv.core.storage.StoredValues;
import io.probekv.protocol.Key;
import io.probekv.protocol.ValueKind;
import io.probekv.protocol.Write;
import io.probekv.protocol.stripe.EpochSums;

/** Applies committed writes to a shard's keys. */
final class WriteApplier {
  private final ShardData data;
  private final ExpiringKeys expiringKeys;
  private long writtenBytes;

  WriteApplier(ShardData data, ExpiringKeys expiringKeys) {
    this.data = data;
    this.expiringKeys = expiringKeys;
  }

  long getWrittenBytes() {
    return writtenBytes;
  }

  /** If {@code isLeading}, the replaced values are retained for snapshots. */
  void applyWrites(ShardCommand.Prepare prepare, long commitTimestamp, boolean isLeading) {
    int lossEpoch = Math.toIntExact(prepare.lossEpoch());
    for (Write write : prepare.writes()) {
      writtenBytes += write.getSizeBytes();
      if (write instanceof Write.Add add && add.key().isStripe() && lossEpoch > 0) {
        var credit = new Write.AddStripes(add.key(), 0, 0, add.delta(), 0);
        data.addStripes(EpochSums.EMPTY.toWrite(credit), lossEpoch, commitTimestamp);
      } else if (write instanceof Write.Add add) {
        data.addDelta(add.key(), add.delta(), commitTimestamp);
      } else if (write instanceof Write.AddStripes addition) {
        data.addStripes(EpochSums.EMPTY.toWrite(addition), lossEpoch, commitTimestamp);
      } else if (write instanceof Write.AddEpochSums addition) {
        data.addStripes(addition, lossEpoch, commitTimestamp);
      } else if (write instanceof Write.Put put) {
        putValue(
            put.key(),
            put.value(),
            put.ttlMs() == 0 ? StoredValues.NO_EXPIRY : prepare.shardTime() + put.ttlMs() * 1000,
            put.kind(),
            commitTimestamp,
            isLeading);
      } else {
        data.putValue(write.key(), null, commitTimestamp, isLeading);
      }
    }
    for (ShardCommand.Replacement replacement : prepare.replacements()) {
      putValue(
          replacement.key(),
          replacement.value(),
          replacement.expiry(),
          ValueKind.PLAIN,
          commitTimestamp,
          isLeading);
    }
  }

  private void putValue(
      Key key, byte[] value, long expiry, ValueKind kind, long commitTimestamp, boolean isLeading) {
    if (expiry != StoredValues.NO_EXPIRY) {
      expiringKeys.recordExpiry(expiry);
    }
    data.putValue(key, StoredValues.encodeValue(value, expiry, kind), commitTimestamp, isLeading);
  }
}
