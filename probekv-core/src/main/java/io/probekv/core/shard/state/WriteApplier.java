package io.probekv.core.shard.state;

import io.probekv.core.expiry.ExpiringKeys;
import io.probekv.core.shard.data.ShardData;
import io.probekv.core.storage.StoredValues;
import io.probekv.protocol.ValueKind;
import io.probekv.protocol.Write;
import io.probekv.protocol.WriteCursor;
import io.probekv.protocol.stripe.EpochSums;

/** Applies committed writes to a shard's keys. */
final class WriteApplier {
  private final ShardData data;
  private final ExpiringKeys expiringKeys;
  private final WriteCursor cursor = new WriteCursor();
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
    writtenBytes += prepare.writes().getSizeBytes();
    for (cursor.reset(prepare.writes()); cursor.next(); ) {
      if (cursor.isAdd() && (lossEpoch == 0 || !cursor.isStripe())) {
        data.addDelta(cursor, cursor.getDelta(), commitTimestamp);
      } else if (cursor.isPut()) {
        long ttlMs = cursor.getTtlMs();
        long expiry = ttlMs == 0 ? StoredValues.NO_EXPIRY : prepare.shardTime() + ttlMs * 1000;
        recordExpiry(expiry);
        data.applyPut(cursor, expiry, commitTimestamp, isLeading);
      } else if (cursor.isDelete()) {
        data.putValue(cursor, null, commitTimestamp, isLeading);
      } else {
        data.addStripes(toEpochSums(cursor.toWrite()), lossEpoch, commitTimestamp);
      }
    }
    for (int i = 0; i < prepare.replacements().size(); i++) {
      ShardCommand.Replacement replacement = prepare.replacements().get(i);
      recordExpiry(replacement.expiry());
      byte[] stored =
          StoredValues.encodeValue(replacement.value(), replacement.expiry(), ValueKind.PLAIN);
      data.putValue(replacement.key(), stored, commitTimestamp, isLeading);
    }
  }

  /** {@code write} changes stripes, or credits one after a loss. */
  private static Write.AddEpochSums toEpochSums(Write write) {
    if (write instanceof Write.Add add) {
      return EpochSums.EMPTY.toWrite(new Write.AddStripes(add.key(), 0, 0, add.delta(), 0));
    }
    return write instanceof Write.AddStripes addition
        ? EpochSums.EMPTY.toWrite(addition)
        : (Write.AddEpochSums) write;
  }

  private void recordExpiry(long expiry) {
    if (expiry != StoredValues.NO_EXPIRY) {
      expiringKeys.recordExpiry(expiry);
    }
  }
}
