package io.probekv.protocol;

/**
 * A key and its value in a snapshot.
 *
 * @param ttlMs the lifetime that remained at the snapshot, rounded up, or 0 if the key never
 *     expires
 */
public record ScanEntry(Key key, byte[] value, long ttlMs, ValueKind kind) {
  public ScanEntry(Key key, byte[] value, long ttlMs) {
    this(key, value, ttlMs, ValueKind.PLAIN);
  }
}
