package io.probekv.resp.command;

import io.probekv.protocol.ValueKind;
import io.probekv.resp.codec.RespValue;
import org.jspecify.annotations.Nullable;

/**
 * A key as one plain command sees it.
 *
 * @param value null if the key is missing
 * @param ttlMs the remaining lifetime, or 0 if it has none
 */
public record KeyState(byte @Nullable [] value, long ttlMs, ValueKind kind) {
  boolean exists() {
    return value != null;
  }

  RespValue encodeValue() {
    return RespValue.encodeValue(value, kind);
  }
}
