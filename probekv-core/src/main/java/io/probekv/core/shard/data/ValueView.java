package io.probekv.core.shard.data;

import io.probekv.core.storage.StoredValues;
import io.probekv.protocol.Decimals;
import io.probekv.protocol.ValueKind;
import org.jspecify.annotations.Nullable;

/**
 * A key's newest value where the table keeps it, even if it has expired. It is valid until the next
 * call of any {@link ShardData} on the loop.
 */
public interface ValueView {
  boolean isMissing();

  /** Returns whether the value is a plain decimal without an expiry time. */
  boolean isCounter();

  /** Valid if the value {@link #isCounter}. */
  long getCounter();

  /** Returns the number of a value that is not missing, or {@link Decimals#NOT_PARSED}. */
  default long parseDecimal() {
    return isCounter()
        ? getCounter()
        : Decimals.tryParseLong(getBytes(), getValueOffset(), getValueLength());
  }

  /** Equals {@link StoredValues#getKind}. */
  ValueKind getKind();

  long getExpiry();

  /** Returns the buffer with the user's bytes, unless the value is missing or a counter. */
  byte[] getBytes();

  /** Returns the offset of the user's bytes in {@link #getBytes}. */
  int getValueOffset();

  /** Returns the number of the user's bytes, of any value. */
  int getValueLength();

  /** Returns the user's bytes, or null for a missing value. */
  byte @Nullable [] copyValue();
}
