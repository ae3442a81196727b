package io.probekv.cli.backup;

import io.probekv.cli.ConnectOptions;
import io.probekv.client.ProbeKvClient;
import io.probekv.client.TransactionOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Verifies a backup, then loads it into a cluster. */
@Command(name = "restore", description = "Load a backup into an empty cluster of any size.")
public final class RestoreCommand implements Callable<Integer> {
  @Mixin ConnectOptions connection = new ConnectOptions();

  @Parameters(paramLabel = "FILE", description = "The backup file.")
  Path file = Path.of("");

  @Option(
      names = "--overwrite",
      description =
          "Allow a cluster that has keys, such as after an interrupted restore. Keys in the backup are replaced; others stay.")
  boolean overwrite;

  @Spec CommandSpec spec = CommandSpec.create();

  @Override
  public Integer call() throws IOException {
    try (ProbeKvClient client = connection.connectClient()) {
      if (!overwrite) {
        requireEmptyCluster(client);
      }
      long keyCount = VerifyBackupCommand.verifyBackup(file, spec.commandLine());
      BackupLoader loader =
          new BackupLoader(
              client, new ProgressReporter(spec.commandLine().getErr(), "Restoring", keyCount));
      BackupReader.readBackup(file, loader::loadEntries);
      loader.awaitBatches(0);
      spec.commandLine()
          .getOut()
          .printf(
              Locale.ROOT,
              "Restored %,d keys; skipped %,d expired keys%n",
              loader.getWrittenKeyCount(),
              keyCount - loader.getWrittenKeyCount());
    }
    return 0;
  }

  private static void requireEmptyCluster(ProbeKvClient client) {
    client.runTransaction(
        TransactionOptions.READ_ONLY,
        transaction -> {
          transaction.scan(
              "",
              entry -> {
                throw new IllegalStateException(
                    "the cluster is not empty; use --overwrite to restore over its keys");
              });
          return true;
        });
  }
}
