package io.probekv.cli.backup;

import io.probekv.backup.BackupBlock;
import io.probekv.backup.BackupDestination;
import io.probekv.backup.BackupLease;
import io.probekv.backup.BackupRun;
import io.probekv.backup.DirectoryDestination;
import io.probekv.backup.FileDestination;
import io.probekv.backup.OutageRetries;
import io.probekv.backup.StreamDestination;
import io.probekv.backup.WallClockPoller;
import io.probekv.client.ProbeKvClient;
import io.probekv.client.ProbeKvException;
import io.probekv.client.feed.CursorExpiredException;
import io.probekv.protocol.FailureReason;
import io.probekv.protocol.backup.BackupJob;
import io.probekv.protocol.backup.RestoreOptions;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code probekv backup}. */
@Command(
    name = "backup",
    description = "Write a transactionally consistent backup of a running cluster.")
public final class BackupCommand implements Callable<Integer> {
  private static final Path STANDARD_OUTPUT = Path.of("-");

  /** How long a terminated backup waits for the last commits, or for the release of its lease. */
  private static final long STOP_TIMEOUT_SECONDS = 5;

  @Mixin ClusterAccess cluster = new ClusterAccess();

  @Parameters(
      paramLabel = "PATH",
      converter = BackupPathConverter.class,
      description =
          "The file to create, which must not exist; - for standard output; the directory of --continuous; or s3://BUCKET/PREFIX.")
  String pathText = "";

  private Path path = Path.of("");

  @Option(
      names = "--continuous",
      description =
          "Write a snapshot and then every change to a directory or s3://, until stopped.")
  boolean isContinuous;

  @Spec CommandSpec spec = CommandSpec.create();

  /** What a signal does to a continuous backup. */
  private volatile Runnable stopAction = () -> exitWithUnsavedCommits("copying had not started");

  @Override
  public Integer call() throws IOException, InterruptedException {
    BackupJob.Spec job =
        cluster.createJobSpec(
            isContinuous ? BackupJob.Kind.CONTINUOUS_BACKUP : BackupJob.Kind.BACKUP,
            pathText,
            RestoreOptions.DEFAULT);
    if (job != null) {
      try (ProbeKvClient client = cluster.connectClient()) {
        spec.commandLine()
            .getOut()
            .println(new JobClient(client, spec.commandLine().getErr()).runJob(job));
      }
      return 0;
    }
    path = Path.of(pathText);
    if (isContinuous && path.equals(STANDARD_OUTPUT)) {
      throw new IllegalArgumentException("--continuous needs a directory, not standard output");
    }
    if (isContinuous) {
      Runtime.getRuntime().addShutdownHook(new Thread(() -> stopAction.run()));
    }
    try (ProbeKvClient client =
        isContinuous
            ? OutageRetries.retryUntilAvailable(cluster::connectClient, spec.commandLine().getErr())
            : cluster.connectClient()) {
      BackupLease lease = new BackupLease(client, spec.commandLine().getErr());
      if (isContinuous) {
        writeToDirectory(client, lease);
      } else if (path.equals(STANDARD_OUTPUT)) {
        writeToStandardOutput(client, lease);
      } else {
        writeToFile(client, lease);
      }
    } finally {
      stopAction = () -> {};
    }
    return 0;
  }

  private BackupRun openBackup(
      ProbeKvClient client, BackupLease lease, BackupDestination destination)
      throws IOException, InterruptedException {
    BackupRun run =
        new BackupRun(
            client,
            destination,
            lease,
            new WallClockPoller(client, cluster.connection.createClientOptions()),
            cluster.getThreadCount(client, ClusterAccess.BACKUP_THREADS_PER_SERVER),
            spec.commandLine().getErr());
    run.openBackup(isContinuous);
    return run;
  }

  private void writeToStandardOutput(ProbeKvClient client, BackupLease lease)
      throws IOException, InterruptedException {
    // A stream cannot be resumed. This thread may be blocked in a write when a signal arrives.
    Runtime.getRuntime().addShutdownHook(new Thread(() -> closeLease(lease)));
    try (BackupDestination destination =
        new StreamDestination("standard output", new FileOutputStream(FileDescriptor.out))) {
      BackupRun run = openBackup(client, lease, destination);
      run.copyCluster(false);
      destination.writeBlock(new BackupBlock.End());
      spec.commandLine().getErr().println(run.describeCopiedKeys());
    } finally {
      lease.close();
    }
  }

  private static void closeLease(BackupLease lease) {
    CompletableFuture.runAsync(lease::close)
        .completeOnTimeout(null, STOP_TIMEOUT_SECONDS, TimeUnit.SECONDS)
        .join();
  }

  private void writeToFile(ProbeKvClient client, BackupLease lease)
      throws IOException, InterruptedException {
    while (!tryWriteToFile(client, lease)) {
      spec.commandLine().getErr().println("The resumed backup's lease has ended.");
    }
  }

  /** Returns false if a resumed run has lost its lease, which a cloned machine may have ended. */
  private boolean tryWriteToFile(ProbeKvClient client, BackupLease lease)
      throws IOException, InterruptedException {
    try (FileDestination destination = new FileDestination(path)) {
      BackupRun run = openBackup(client, lease, destination);
      try {
        run.copyCluster(false);
      } catch (CursorExpiredException | ProbeKvException e) {
        if (run.isResumed()
            && (!(e instanceof ProbeKvException failure)
                || failure.getReason() == FailureReason.FEED_LEASE_ENDED)) {
          return false;
        }
        throw e;
      }
      destination.writeBlock(new BackupBlock.End());
      destination.publishFile();
      lease.release();
      spec.commandLine()
          .getOut()
          .printf(
              Locale.ROOT,
              "%s (%,d bytes) to %s%n",
              run.describeCopiedKeys(),
              Files.size(path),
              path);
      return true;
    }
  }

  private void writeToDirectory(ProbeKvClient client, BackupLease lease)
      throws IOException, InterruptedException {
    CompletableFuture<Boolean> isSaved = new CompletableFuture<>();
    try (BackupDestination destination = new DirectoryDestination(path)) {
      BackupRun run = openBackup(client, lease, destination);
      stopAction = () -> stopBackup(run, destination, isSaved);
      run.copyCluster(true);
      spec.commandLine()
          .getOut()
          .println(path + " is " + destination.getState().describeRestorableRange());
      isSaved.complete(true);
    } finally {
      isSaved.complete(false);
    }
  }

  private void stopBackup(
      BackupRun run, BackupDestination destination, CompletableFuture<Boolean> isSaved) {
    run.stopWhen(() -> true);
    if (!isSaved.completeOnTimeout(false, STOP_TIMEOUT_SECONDS, TimeUnit.SECONDS).join()) {
      if (run.hasCopiedAllCommits()) {
        exitWithError(
            "saved every acknowledged commit, but the earlier files of "
                + path
                + " are not verified; run 'probekv verify-backup'");
      }
      exitWithUnsavedCommits(destination.getState().describeRestorableRange());
    }
    Runtime.getRuntime().halt(0);
  }

  private void exitWithUnsavedCommits(String state) {
    exitWithError("stopped before " + path + " had every acknowledged commit: " + state);
  }

  /** Runs in the shutdown hook, where only a halt replaces the signal's exit code. */
  private void exitWithError(String message) {
    spec.commandLine().getErr().println("probekv: " + message);
    Runtime.getRuntime().halt(1);
  }
}
