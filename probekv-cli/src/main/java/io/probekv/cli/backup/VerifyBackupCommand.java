package io.probekv.cli.backup;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Reads a whole backup without a cluster. */
@Command(
    name = "verify-backup",
    description = "Check a backup's checksums and completeness, and print its restorable range.")
public final class VerifyBackupCommand implements Callable<Integer> {
  @Parameters(paramLabel = "PATH", description = "The backup file or directory.")
  Path path = Path.of("");

  @Spec CommandSpec spec = CommandSpec.create();

  @Override
  public Integer call() throws IOException {
    BackupIndex index = verifyBackup(path, spec.commandLine());
    for (String interval : RestoreIntervals.readFrom(index).describeIntervals()) {
      spec.commandLine().getOut().println("Not restorable: " + interval);
    }
    IOException damage = index.findDamage();
    if (damage != null) {
      throw damage;
    }
    return 0;
  }

  /** Prints a summary of {@code path}, or throws if no time is restorable. */
  static BackupIndex verifyBackup(Path path, CommandLine command) throws IOException {
    BackupIndex index = BackupIndex.verifyBackup(path);
    command
        .getOut()
        .println(
            path
                + (index.findDamage() == null ? " is intact: " : " is partly intact: ")
                + index.describeContents());
    return index;
  }
}
