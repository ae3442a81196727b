package io.probekv.cli.backup;

import io.probekv.cli.ConnectOptions;
import io.probekv.client.ProbeKvClient;
import io.probekv.server.storage.DurableFiles;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Copies one snapshot of the whole cluster to a file. */
@Command(
    name = "backup",
    description = "Write a transactionally consistent backup of a running cluster.")
public final class BackupCommand implements Callable<Integer> {
  private static final Path STANDARD_OUTPUT = Path.of("-");
  @Mixin ConnectOptions connection = new ConnectOptions();

  @Parameters(
      paramLabel = "FILE",
      description = "The backup file to create. It must not exist. - is standard output.")
  Path file = Path.of("");

  @Spec CommandSpec spec = CommandSpec.create();

  @Override
  public Integer call() throws IOException {
    if (file.equals(STANDARD_OUTPUT)) {
      writeToStandardOutput();
    } else {
      writeToFile();
    }
    return 0;
  }

  /** A stream cannot start again, so there is one attempt. */
  private void writeToStandardOutput() {
    long keyCount = writeBackup(1, () -> new FileOutputStream(FileDescriptor.out));
    spec.commandLine().getErr().printf(Locale.ROOT, "Backed up %,d keys%n", keyCount);
  }

  private void writeToFile() throws IOException {
    requireAbsentFile();
    Path directory = file.toAbsolutePath().getParent();
    if (directory == null || !Files.isDirectory(directory)) {
      throw new IllegalArgumentException("directory " + directory + " does not exist");
    }
    Path partialFile = Files.createTempFile(directory, file.getFileName() + ".", ".partial");
    partialFile.toFile().deleteOnExit();
    try {
      long keyCount =
          writeBackup(SnapshotScanner.MAX_ATTEMPTS, () -> Files.newOutputStream(partialFile));
      // The rename would replace a file that was created during the backup.
      requireAbsentFile();
      DurableFiles.moveAtomically(partialFile, file);
      spec.commandLine()
          .getOut()
          .printf(
              Locale.ROOT,
              "Backed up %,d keys (%,d bytes) to %s%n",
              keyCount,
              Files.size(file),
              file);
    } finally {
      Files.deleteIfExists(partialFile);
    }
  }

  private void requireAbsentFile() {
    if (Files.exists(file, LinkOption.NOFOLLOW_LINKS)) {
      throw new IllegalArgumentException("backup file " + file + " already exists");
    }
  }

  /** Returns the number of keys. Each attempt opens {@code destination} again. */
  private long writeBackup(int maxAttempts, Destination destination) {
    try (ProbeKvClient client = connection.connectClient()) {
      return SnapshotScanner.scanCluster(
          client,
          maxAttempts,
          spec.commandLine().getErr(),
          scanner -> {
            try (BackupWriter writer = new BackupWriter(destination.openStream())) {
              return writeSnapshot(scanner, client.getClusterMap().clusterId(), writer);
            } catch (IOException e) {
              throw new IOException("cannot write " + file + ": " + e.getMessage(), e);
            }
          });
    }
  }

  private long writeSnapshot(SnapshotScanner scanner, long clusterId, BackupWriter writer)
      throws IOException {
    long startedAtMs = System.currentTimeMillis();
    ProgressReporter progress = new ProgressReporter(spec.commandLine().getErr(), "Backing up", 0);
    for (List<BackupEntry> entries; (entries = scanner.readEntries()) != null; ) {
      entries.forEach(BackupCommand::refuseRestoreMarker);
      writer.writeBlock(new BackupBlock.Entries(entries));
      progress.recordEntries(entries);
    }
    writer.writeBlock(new BackupBlock.Trailer(clusterId, startedAtMs, progress.getKeyCount()));
    return progress.getKeyCount();
  }

  private static void refuseRestoreMarker(BackupEntry entry) {
    if (entry.key().startsWith(RestoreMarker.PREFIX)) {
      throw new IllegalStateException(
          "the cluster holds an incomplete restore; finish it with 'restore --resume', or delete"
              + " the keys that start with "
              + RestoreMarker.PREFIX
              + " to accept the partial data");
    }
  }

  private interface Destination {
    OutputStream openStream() throws IOException;
  }
}
