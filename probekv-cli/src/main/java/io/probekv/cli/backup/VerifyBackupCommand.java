package io.probekv.cli.backup;

import io.probekv.protocol.cluster.ClusterMap;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Reads a whole backup without a cluster. */
@Command(name = "verify-backup", description = "Check a backup file's checksums and completeness.")
public final class VerifyBackupCommand implements Callable<Integer> {
  @Parameters(paramLabel = "FILE", description = "The backup file.")
  Path file = Path.of("");

  @Spec CommandSpec spec = CommandSpec.create();

  @Override
  public Integer call() throws IOException {
    verifyBackup(file, spec.commandLine());
    return 0;
  }

  /** Prints a summary of {@code file}, or throws if it is damaged. */
  static VerifiedBackup verifyBackup(Path file, CommandLine command) throws IOException {
    VerifiedBackup backup =
        VerifiedBackup.verifyFile(
            file, new ProgressReporter(command.getErr(), "Verifying", 0)::recordEntries);
    BackupBlock.Trailer trailer = backup.trailer();
    command
        .getOut()
        .printf(
            Locale.ROOT,
            "%s is intact: %,d keys of cluster %s at %s%n",
            file,
            trailer.keyCount(),
            ClusterMap.formatClusterId(trailer.clusterId()),
            Instant.ofEpochMilli(trailer.startedAtMs()));
    return backup;
  }
}
