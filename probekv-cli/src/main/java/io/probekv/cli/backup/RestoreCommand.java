package io.probekv.cli.backup;

import io.probekv.cli.ConnectOptions;
import io.probekv.client.ProbeKvClient;
import io.probekv.client.TransactionOptions;
import io.probekv.protocol.Write;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Verifies a backup, loads it into a cluster, and checks that the cluster equals it. */
@Command(name = "restore", description = "Load a backup into an empty cluster of any size.")
public final class RestoreCommand implements Callable<Integer> {
  @Mixin ConnectOptions connection = new ConnectOptions();

  @Parameters(paramLabel = "FILE", description = "The backup file.")
  Path file = Path.of("");

  @Option(
      names = {"--resume", "--overwrite"},
      description = "Continue an interrupted restore of the same file. No key is replaced.")
  boolean resume;

  @Spec CommandSpec spec = CommandSpec.create();

  @Override
  public Integer call() throws IOException {
    PrintWriter progressOutput = spec.commandLine().getErr();
    try (ProbeKvClient client = connection.connectClient()) {
      if (!resume) {
        requireEmptyCluster(client);
      }
      VerifiedBackup backup = VerifyBackupCommand.verifyBackup(file, spec.commandLine());
      RestoreMarker marker = new RestoreMarker(backup);
      long keyCount = backup.trailer().keyCount();
      if (resume && client.getAll(List.of(marker.getCounterKey(0))).get(0) != null) {
        auditCluster(client, backup, /* isLoadComplete= */ false);
      } else {
        requireEmptyCluster(client);
        writeMarker(client, marker.listStartWrites(System.currentTimeMillis()));
      }
      BackupLoader loader =
          new BackupLoader(
              client, marker, new ProgressReporter(progressOutput, "Restoring", keyCount));
      backup.readEntries(loader::loadEntries);
      loader.awaitBatches(0);
      auditCluster(client, backup, /* isLoadComplete= */ true);
      writeMarker(client, marker.listDeletes());
      spec.commandLine().getOut().printf(Locale.ROOT, "Restored %,d keys%n", keyCount);
    }
    return 0;
  }

  private static void writeMarker(ProbeKvClient client, List<Write> writes) {
    client.runTransaction(
        BackupLoader.OPTIONS,
        transaction -> {
          writes.forEach(transaction::write);
          return true;
        });
  }

  private void auditCluster(ProbeKvClient client, VerifiedBackup backup, boolean isLoadComplete) {
    PrintWriter output = spec.commandLine().getErr();
    SnapshotScanner.scanCluster(
        client,
        SnapshotScanner.MAX_ATTEMPTS,
        output,
        scanner -> {
          RestoreAudit.checkSnapshot(
              backup, isLoadComplete, scanner, new ProgressReporter(output, "Comparing", 0));
          return true;
        });
  }

  private static void requireEmptyCluster(ProbeKvClient client) {
    client.runTransaction(
        TransactionOptions.READ_ONLY,
        transaction -> {
          transaction.scan(
              "",
              entry -> {
                throw new IllegalStateException(
                    "the cluster is not empty; restore into a new cluster, or use --resume if a"
                        + " restore of this same file was interrupted");
              });
          return true;
        });
  }
}
