package io.probekv.core.shard.leader;

import io.probekv.core.shard.state.ShardState;
import io.probekv.core.storage.StoredValues;
import io.probekv.protocol.ValueKind;
import io.probekv.protocol.client.TxnReply;
import org.jspecify.annotations.Nullable;

/**
 * Collects the kinds and lifetimes of one reply's values. Plain ones without a TTL allocate
 * nothing.
 */
public final class ValueAttributes {
  private final ShardState state;
  private final int valueCount;
  private byte[] kinds = ValueKind.ALL_PLAIN;
  private long[] ttlsMs = TxnReply.Values.NO_TTLS;
  private int nextIndex;

  public ValueAttributes(ShardState state, int valueCount) {
    this.state = state;
    this.valueCount = valueCount;
  }

  /** Records the next value, and returns {@code stored}. */
  public byte @Nullable [] recordValue(byte @Nullable [] stored) {
    ValueKind kind = StoredValues.getKind(stored);
    if (kind != ValueKind.PLAIN) {
      if (kinds.length == 0) {
        kinds = new byte[valueCount];
      }
      kinds[nextIndex] = kind.toByte();
    }
    if (StoredValues.getExpiry(stored) != StoredValues.NO_EXPIRY) {
      if (ttlsMs.length == 0) {
        ttlsMs = new long[valueCount];
      }
      ttlsMs[nextIndex] = StoredValues.computeTtlMs(stored, state.readShardTime());
    }
    nextIndex++;
    return stored;
  }

  public long[] getTtlsMs() {
    return ttlsMs;
  }

  public byte[] getKinds() {
    return kinds;
  }
}
