package io.probekv.cli.backup;

import io.probekv.protocol.ScanEntry;
import io.probekv.protocol.wire.Fixed;
import io.probekv.protocol.wire.Tag;
import java.util.List;

/** One checksummed block of a backup file. docs/backup.md has the layout. */
public sealed interface BackupBlock {
  /** The first bytes of the file, which include the format version. */
  String SIGNATURE = "probekv backup 1\n";

  /** One page of the scan. */
  @Tag(0)
  record Entries(List<ScanEntry> entries) implements BackupBlock {}

  /** The last block. {@code startedAtMs} is a Unix time just before the snapshot. */
  @Tag(1)
  record Trailer(@Fixed long clusterId, long startedAtMs, long keyCount) implements BackupBlock {}
}
