package io.probekv.cli.backup;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;

/** A backup file that was read to its end. {@code checksum} covers all of its blocks. */
record VerifiedBackup(Path file, BackupBlock.Trailer trailer, int checksum) {
  /** Passes each block's entries to {@code consumer}, and throws if {@code file} is damaged. */
  static VerifiedBackup verifyFile(Path file, Consumer<List<BackupEntry>> consumer)
      throws IOException {
    return readAll(new BackupReader(file, 0), consumer);
  }

  BackupReader openReader() throws IOException {
    return new BackupReader(file, trailer.startedAtMs());
  }

  /** Passes each block's entries to {@code consumer}. */
  void readEntries(Consumer<List<BackupEntry>> consumer) throws IOException {
    if (!equals(readAll(openReader(), consumer))) {
      throw new IOException("backup " + file + " was replaced during the restore");
    }
  }

  private static VerifiedBackup readAll(BackupReader reader, Consumer<List<BackupEntry>> consumer)
      throws IOException {
    try (reader) {
      for (List<BackupEntry> entries; (entries = reader.readEntries()) != null; ) {
        consumer.accept(entries);
      }
      return reader.getBackup();
    }
  }
}
