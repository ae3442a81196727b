package io.probekv.backup;

import java.io.IOException;
import java.io.PrintWriter;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/** Reads a whole backup in this process, and reports on it. */
public final class BackupVerifier {
  private static final Duration OUTAGE_TIMEOUT = Duration.ofSeconds(30);
  private static final int THREAD_COUNT = 8;

  private BackupVerifier() {}

  /** Prints the report, and then throws if the backup is only partly intact. */
  public static void verifyPath(Path path, PrintWriter output) throws IOException {
    printBackup(BackupIndex.verifyBackup(path), output);
  }

  /** Like {@link #verifyPath}. */
  public static void verifyObjects(
      URI endpoint, S3Location location, @Nullable Path keyFile, PrintWriter output)
      throws IOException, InterruptedException {
    ObjectCipher cipher = ObjectCipher.loadFrom(keyFile);
    try (BackupObjects objects =
        new BackupObjects(
            location,
            new S3ObjectStore(endpoint, location, OUTAGE_TIMEOUT, message -> {}),
            cipher)) {
      ObjectBackup backup = ObjectBackup.openBackup(objects);
      BackupIndex index = backup.openIndex(true);
      SlotRanges.countKeys(
          SlotRanges.listIndexes(SnapshotScanner.ALL_KEYS),
          THREAD_COUNT,
          backup::verifyRange,
          index::setKeyCount);
      printBackup(index, output);
    }
  }

  private static void printBackup(BackupIndex index, PrintWriter output) throws IOException {
    output.println(describeBackup(index));
    IOException damage = index.findDamage();
    if (damage != null) {
      throw damage;
    }
  }

  /** Returns the report of {@code index}, or throws its damage. */
  static String describeIntactBackup(BackupIndex index) throws IOException {
    index.requireUndamaged();
    return describeBackup(index);
  }

  private static String describeBackup(BackupIndex index) throws IOException {
    StringJoiner lines = new StringJoiner(System.lineSeparator()).add(index.describeBackup());
    RestoreIntervals.readFrom(index)
        .describeIntervals()
        .forEach(interval -> lines.add("Not restorable: " + interval));
    return lines.toString();
  }
}
