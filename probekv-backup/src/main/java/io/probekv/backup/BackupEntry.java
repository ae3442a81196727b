package io.probekv.backup;

import io.probekv.protocol.Key;
import io.probekv.protocol.Limits;
import io.probekv.protocol.ScanEntry;
import io.probekv.protocol.ValueKind;
import io.probekv.protocol.Write;
import java.util.Arrays;

/**
 * One key of a backup. Its components are part of the file format.
 *
 * @param ttlMs the lifetime that remained at the snapshot, or 0 if the key never expires. It is a
 *     duration, so that no wall clock can shorten it.
 */
public record BackupEntry(Key key, byte[] value, long ttlMs, ValueKind kind) {
  static BackupEntry fromScanEntry(ScanEntry entry) {
    return new BackupEntry(entry.key(), entry.value(), entry.ttlMs(), entry.kind());
  }

  /** Returns the lifetime of a key that existed at {@code nowMicros}, rounded up. */
  static long computeTtlMs(long expiresAtMicros, long nowMicros) {
    return expiresAtMicros == 0
        ? 0
        : Math.max(1, Math.min(Limits.MAX_TTL_MS, (expiresAtMicros - nowMicros) / 1000 + 1));
  }

  boolean isPersistent() {
    return ttlMs == 0;
  }

  /** Returns whether {@code other} is equal, apart from the length of a lifetime. */
  boolean matchesEntry(BackupEntry other) {
    return key.equals(other.key)
        && Arrays.equals(value, other.value)
        && kind == other.kind
        && isPersistent() == other.isPersistent();
  }

  Write.Put toWrite() {
    return new Write.Put(key, value, ttlMs, kind);
  }
}
