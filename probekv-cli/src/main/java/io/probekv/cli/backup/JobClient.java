package io.probekv.cli.backup;

import io.probekv.backup.OutageRetries;
import io.probekv.backup.SnapshotScanner;
import io.probekv.client.ProbeKvClient;
import io.probekv.client.internal.FeedTransport;
import io.probekv.client.internal.ShardControl;
import io.probekv.protocol.Printable;
import io.probekv.protocol.backup.BackupJob;
import io.probekv.protocol.client.ClusterReply;
import io.probekv.protocol.client.ClusterRequest;
import java.io.PrintWriter;
import java.security.SecureRandom;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** A command's view of the servers' jobs. A job continues whatever becomes of the command. */
final class JobClient {
  private static final long POLL_INTERVAL_MS = 200;
  private static final long REPEAT_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final long SAVE_TIMEOUT_SECONDS = 8;

  private final ProbeKvClient client;
  private final PrintWriter messages;
  private volatile long savedTimestamp;

  JobClient(ProbeKvClient client, PrintWriter messages) {
    this.client = client;
    this.messages = messages;
  }

  /** Starts a job, or joins an equal running one, and returns its message of success. */
  String runJob(BackupJob.Spec spec) throws InterruptedException {
    long id = new SecureRandom().nextLong() | 1;
    BackupJob job = sendRequest(new ClusterRequest.StartBackupJob(id, spec)).get(0);
    if (job.id() != id) {
      messages.println("Joining the job that an earlier command started.");
    }
    Thread hook = new Thread(() -> detachFromJob(spec));
    Runtime.getRuntime().addShutdownHook(hook);
    try {
      return awaitResult(job.id());
    } finally {
      removeHook(hook);
    }
  }

  private static void removeHook(Thread hook) {
    try {
      Runtime.getRuntime().removeShutdownHook(hook);
    } catch (IllegalStateException e) {
      // The process is already exiting.
    }
  }

  List<BackupJob> listJobs() {
    return sendRequest(new ClusterRequest.ListBackupJobs());
  }

  BackupJob stopJob(long id) throws InterruptedException {
    sendRequest(new ClusterRequest.StopBackupJob(id));
    return awaitEnd(id);
  }

  private String awaitResult(long id) throws InterruptedException {
    BackupJob job = awaitEnd(id);
    if (job.status().state() == BackupJob.State.FAILED) {
      throw new IllegalStateException(job.status().message());
    }
    return job.status().message();
  }

  private BackupJob awaitEnd(long id) throws InterruptedException {
    String printed = "";
    long printNanos = System.nanoTime();
    while (true) {
      BackupJob job =
          OutageRetries.retryUntilAvailable(this::listJobs, messages).stream()
              .filter(listed -> listed.id() == id)
              .findAny()
              .orElseThrow(() -> new IllegalStateException("the cluster no longer lists the job"));
      savedTimestamp = job.status().savedTimestamp();
      if (job.hasEnded()) {
        return job;
      }
      String message = job.status().message();
      boolean isRepeat =
          message.equals(printed)
              || (message.startsWith("Waiting")
                  && printed.startsWith("Waiting")
                  && System.nanoTime() - printNanos < REPEAT_INTERVAL_NANOS);
      if (!message.isEmpty() && !isRepeat) {
        printed = message;
        printNanos = System.nanoTime();
        messages.println(Printable.escapeText(message));
      }
      Thread.sleep(POLL_INTERVAL_MS);
    }
  }

  /** Runs in the shutdown hook, where only a halt replaces the signal's exit code. */
  private void detachFromJob(BackupJob.Spec spec) {
    messages.println(
        "The servers continue the job. To end it, run 'probekv backup-jobs --stop "
            + spec.location()
            + "'.");
    if (spec.kind() == BackupJob.Kind.CONTINUOUS_BACKUP) {
      boolean isSaved =
          CompletableFuture.supplyAsync(this::awaitSavedCommits)
              .exceptionally(error -> false)
              .completeOnTimeout(false, SAVE_TIMEOUT_SECONDS, TimeUnit.SECONDS)
              .join();
      messages.println(
          isSaved
              ? "The backup has every acknowledged commit."
              : "probekv: the backup does not have every acknowledged commit yet");
      Runtime.getRuntime().halt(isSaved ? 0 : 1);
    }
  }

  private boolean awaitSavedCommits() {
    long timestamp = SnapshotScanner.readTimestamp(client);
    while (savedTimestamp < timestamp) {
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(POLL_INTERVAL_MS));
    }
    return true;
  }

  private List<BackupJob> sendRequest(ClusterRequest request) {
    FeedTransport transport = ShardControl.of(client).getTransport();
    return ((ClusterReply.BackupJobs)
            transport.awaitResult(() -> transport.callCluster(request), () -> {}))
        .jobs();
  }
}
