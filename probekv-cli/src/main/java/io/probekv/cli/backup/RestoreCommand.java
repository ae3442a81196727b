package io.probekv.cli.backup;

import io.probekv.backup.FileSource;
import io.probekv.backup.RestoreRun;
import io.probekv.client.ProbeKvClient;
import io.probekv.protocol.Key;
import io.probekv.protocol.backup.BackupJob;
import io.probekv.protocol.backup.RestoreOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code probekv restore}. */
@Command(name = "restore", description = "Load a backup into an empty cluster of any size.")
public final class RestoreCommand implements Callable<Integer> {
  @Mixin ClusterAccess cluster = new ClusterAccess();

  @Parameters(
      paramLabel = "PATH",
      converter = BackupPathConverter.class,
      arity = "0..1",
      description = "The backup file or directory, or s3://BUCKET/PREFIX.")
  @Nullable String path;

  @Option(
      names = "--time",
      paramLabel = "TIME",
      description =
          "Restore the state at this ISO-8601 time, such as 2027-01-08T14:30:00Z, or at this timestamp of the change feed (default: the latest).")
  @Nullable String time;

  @Option(
      names = "--prefix",
      paramLabel = "P",
      description = "Restore only the keys that start with P. The cluster may have other keys.")
  String prefixText = "";

  @Option(names = "--resume", description = "Continue an interrupted restore of the same backup.")
  boolean resumes;

  @Option(
      names = "--cancel",
      description = "End an interrupted restore: accept writes again, and keep the partial data.")
  boolean cancels;

  @Option(
      names = "--allow-partial",
      description =
          "Accept the backup of a user with key patterns, or a time at which the backup's cluster held an incomplete restore.")
  boolean allowsPartialData;

  @Option(
      names = "--temp-dir",
      paramLabel = "D",
      description = "Where to sort a local backup's changes (default: the system's directory).")
  Path temporaryDirectory = Path.of(System.getProperty("java.io.tmpdir"));

  @Spec CommandSpec spec = CommandSpec.create();

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (cancels ? resumes : path == null) {
      throw new CommandLine.ParameterException(
          spec.commandLine(),
          cancels
              ? "--cancel cannot be combined with --resume"
              : "Missing required parameter: 'PATH'");
    }
    if (time != null) {
      RestoreRun.parseTime(time);
    }
    RestoreOptions options =
        new RestoreOptions(
            Objects.requireNonNullElse(time, ""), Key.of(prefixText), resumes, allowsPartialData);
    BackupJob.Spec job =
        path == null || cancels
            ? null
            : cluster.createJobSpec(BackupJob.Kind.RESTORE, path, options);
    try (ProbeKvClient client = cluster.connectClient()) {
      String result;
      if (cancels) {
        result = RestoreRun.cancelRestore(client);
      } else if (job != null) {
        result = new JobClient(client, spec.commandLine().getErr()).runJob(job);
      } else {
        result =
            new RestoreRun(client, cluster.connection.createClientOptions(), options, 0)
                .restoreBackup(
                    new FileSource(
                        client,
                        Path.of(Objects.requireNonNull(path)),
                        cluster.getThreadCount(client, ClusterAccess.RESTORE_THREADS_PER_SERVER),
                        temporaryDirectory,
                        spec.commandLine().getOut(),
                        spec.commandLine().getErr()));
      }
      spec.commandLine().getOut().println(result);
    }
    return 0;
  }
}
