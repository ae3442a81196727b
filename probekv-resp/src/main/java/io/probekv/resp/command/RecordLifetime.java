package io.probekv.resp.command;

import io.probekv.protocol.IdempotencyRecord;
import io.probekv.protocol.Limits;
import io.probekv.resp.codec.ArgumentReader;

/**
 * The lifetime that a command gives its idempotency record. At most one component is not 0.
 *
 * @param ttlMs from {@code EX} or {@code PX}
 * @param expiryTimestamp from {@code EXAT} or {@code PXAT}
 */
public record RecordLifetime(long ttlMs, long expiryTimestamp) {
  static final RecordLifetime FOREVER = new RecordLifetime(0, 0);

  /** Returns the lifetime that {@code option} and its argument give after this one. */
  RecordLifetime parseOption(String option, ArgumentReader arguments) {
    boolean isRelative = option.equals("EX") || option.equals("PX");
    if ((isRelative ? expiryTimestamp : ttlMs) != 0) {
      throw arguments.createError("EX and PX cannot be combined with EXAT or PXAT");
    }
    if (isRelative) {
      return new RecordLifetime(arguments.readTtlMs(option), 0);
    }
    long unitMs = option.equals("EXAT") ? 1000 : 1;
    return new RecordLifetime(
        0, 1000 * unitMs * arguments.readLong(option, 1, Limits.MAX_EXPIRY_MS / unitMs));
  }

  /** Returns the TTL of the record's write. */
  public long computeStoredTtlMs() {
    return expiryTimestamp != 0
        ? IdempotencyRecord.UNTIL_EXPIRY_TTL_MS
        : IdempotencyRecord.computeUndatedTtlMs(ttlMs);
  }
}
