package io.probekv.core.shard.state;

import io.probekv.core.expiry.ExpirySweeper;
import io.probekv.core.shard.data.ShardData;
import io.probekv.core.storage.StoredValues;
import io.probekv.protocol.Key;
import io.probekv.protocol.ValueKind;
import io.probekv.protocol.Write;
import io.probekv.protocol.stripe.EpochSums;

/**
 * Applies committed writes to a shard's keys, and tracks their expiry times until the sweeper can
 * find them in the store.
 */
final class WriteApplier {
  private final ShardData data;
  private final ExpirySweeper sweeper;
  private long earliestDirtyExpiry = ExpirySweeper.NEVER;
  private long earliestCheckpointExpiry = ExpirySweeper.NEVER;
  private long writtenBytes;

  WriteApplier(ShardData data, ExpirySweeper sweeper) {
    this.data = data;
    this.sweeper = sweeper;
  }

  long getWrittenBytes() {
    return writtenBytes;
  }

  long getEarliestExpiry() {
    return Math.min(
        sweeper.getEarliestExpiry(), Math.min(earliestDirtyExpiry, earliestCheckpointExpiry));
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

  void onCheckpointTaken() {
    earliestCheckpointExpiry = earliestDirtyExpiry;
    earliestDirtyExpiry = ExpirySweeper.NEVER;
  }

  void onCheckpointWritten() {
    sweeper.recordExpiry(earliestCheckpointExpiry);
    earliestCheckpointExpiry = ExpirySweeper.NEVER;
  }

  private void putValue(
      Key key, byte[] value, long expiry, ValueKind kind, long commitTimestamp, boolean isLeading) {
    if (expiry != StoredValues.NO_EXPIRY) {
      earliestDirtyExpiry = Math.min(earliestDirtyExpiry, expiry);
      sweeper.recordExpiringWrite(key.getBytes().length + value.length);
    }
    data.putValue(key, StoredValues.encodeValue(value, expiry, kind), commitTimestamp, isLeading);
  }
}
