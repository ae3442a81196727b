package io.probekv.core.shard;

import io.probekv.protocol.Limits;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The values of one response, within {@link Limits#MAX_REPLY_BYTES}. */
final class ValueList {
  static final String TOO_LARGE =
      "refused a read whose values exceed the limit of " + Limits.MAX_REPLY_BYTES + " bytes";

  private final List<byte @Nullable []> values;
  private long totalBytes;

  ValueList(int capacity) {
    values = new ArrayList<>(capacity);
  }

  /** Appends {@code value}, and returns whether the list is still within the limit. */
  boolean addValue(byte @Nullable [] value) {
    values.add(value);
    totalBytes += value == null ? 0 : value.length;
    return totalBytes <= Limits.MAX_REPLY_BYTES;
  }

  List<byte @Nullable []> toList() {
    return values;
  }
}
