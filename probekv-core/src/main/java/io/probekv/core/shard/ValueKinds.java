package io.probekv.core.shard;

import io.probekv.core.shard.data.StoredValues;
import io.probekv.protocol.ValueKind;
import org.jspecify.annotations.Nullable;

/** Collects the kinds of the values of one reply. It allocates only if one is not plain. */
final class ValueKinds {
  private final int valueCount;
  private byte[] kinds = ValueKind.ALL_PLAIN;
  private int nextIndex;

  ValueKinds(int valueCount) {
    this.valueCount = valueCount;
  }

  /** Records the kind of the next value, and returns {@code stored}. */
  byte @Nullable [] recordValue(byte @Nullable [] stored) {
    ValueKind kind = StoredValues.getKind(stored);
    if (kind != ValueKind.PLAIN) {
      if (kinds.length == 0) {
        kinds = new byte[valueCount];
      }
      kinds[nextIndex] = kind.toByte();
    }
    nextIndex++;
    return stored;
  }

  byte[] toBytes() {
    return kinds;
  }
}
