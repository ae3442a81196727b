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

  /** Returns the number of keys, or throws if {@code file} is damaged. */
  static long verifyBackup(Path file, CommandLine command) throws IOException {
    BackupBlock.Trailer trailer =
        BackupReader.readBackup(
            file, new ProgressReporter(command.getErr(), "Verifying", 0)::recordEntries);
    command
        .getOut()
        .printf(
            Locale.ROOT,
            "%s is intact: %,d keys of cluster %s at %s%n",
            file,
            trailer.keyCount(),
            ClusterMap.formatClusterId(trailer.clusterId()),
            Instant.ofEpochMilli(trailer.startedAtMs()));
    return trailer.keyCount();
  }
}
