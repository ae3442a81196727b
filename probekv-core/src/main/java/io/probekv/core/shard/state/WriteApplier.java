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
      applyWrite(cursor, prepare.shardTime(), lossEpoch, commitTimestamp, isLeading);
    }
    for (int i = 0; i < prepare.replacements().size(); i++) {
      ShardCommand.Replacement replacement = prepare.replacements().get(i);
      recordExpiry(replacement.expiry());
      byte[] stored =
          StoredValues.encodeValue(replacement.value(), replacement.expiry(), ValueKind.PLAIN);
      data.putValue(replacement.key(), stored, commitTimestamp, isLeading);
    }
  }

  /** Applies a write of the primary's change feed on a standby. */
  void applyChange(WriteCursor write, long shardTime, long commitTimestamp, boolean isLeading) {
    writtenBytes += write.getSizeBytes();
    if (write.isAdd() && data.readLatestExpiry(write) != StoredValues.NO_EXPIRY) {
      // The feed shows an add to a key with a TTL only if the key had expired.
      data.putValue(write, null, commitTimestamp, isLeading);
    } else if (isLeading && !write.isAdd()) {
      // Earlier snapshots stay readable only if the key is cached.
      data.readLatestExpiry(write);
    }
    applyWrite(write, shardTime, 0, commitTimestamp, isLeading);
  }

  private void applyWrite(
      WriteCursor write, long shardTime, int lossEpoch, long commitTimestamp, boolean isLeading) {
    if (write.isAdd() && (lossEpoch == 0 || !write.isStripe())) {
      data.addDelta(write, write.getDelta(), commitTimestamp);
    } else if (write.isPut()) {
      long ttlMs = write.getTtlMs();
      long expiry = ttlMs == 0 ? StoredValues.NO_EXPIRY : shardTime + ttlMs * 1000;
      recordExpiry(expiry);
      data.applyPut(write, expiry, commitTimestamp, isLeading);
    } else if (write.isDelete()) {
      data.putValue(write, null, commitTimestamp, isLeading);
    } else {
      data.addStripes(toEpochSums(write.toWrite()), lossEpoch, commitTimestamp);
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
