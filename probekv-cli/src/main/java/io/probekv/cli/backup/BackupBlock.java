package io.probekv.cli.backup;

import io.probekv.protocol.Key;
import io.probekv.protocol.ValueKind;
import io.probekv.protocol.wire.Fixed;
import io.probekv.protocol.wire.Tag;
import java.util.List;

/** One checksummed block of a backup file. docs/backup.md has the layout. */
public sealed interface BackupBlock {
  /** The first bytes of the file, which include the format version. */
  String SIGNATURE = "probekv backup 2\n";

  String FORMAT_1_SIGNATURE = "probekv backup 1\n";

  /** One page of the scan. */
  @Tag(2)
  record Entries(List<BackupEntry> entries) implements BackupBlock {}

  /** The last block. {@code startedAtMs} is a Unix time just before the snapshot. */
  @Tag(1)
  record Trailer(@Fixed long clusterId, long startedAtMs, long keyCount) implements BackupBlock {}

  /** One page of the scan in format 1. */
  @Tag(0)
  record Format1Entries(List<Format1Entry> entries) implements BackupBlock {}

  /** {@code expiresAtMicros} is a Unix time, or 0 if the key never expires. */
  record Format1Entry(Key key, byte[] value, long expiresAtMicros) {
    BackupEntry toEntry(long startedAtMs) {
      long ttlMs = BackupEntry.computeTtlMs(expiresAtMicros, startedAtMs * 1000);
      return new BackupEntry(key, value, ttlMs, ValueKind.UNTYPED);
    }
  }
}
