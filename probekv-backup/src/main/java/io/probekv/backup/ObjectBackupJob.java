package io.probekv.backup;

import io.probekv.client.ProbeKvClient;
import io.probekv.client.ProbeKvException;
import io.probekv.client.ScanPage;
import io.probekv.client.feed.FeedCursor;
import io.probekv.client.internal.Conversions;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.FailureReason;
import io.probekv.protocol.SnapshotInfo;
import io.probekv.protocol.backup.BackupJob;
import io.probekv.protocol.backup.RangeTask;
import io.probekv.transport.RequestFailedException;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs one {@link BackupJob} on the server that leads the placement group. It keeps no state of its
 * own, so a later leader continues from the object store and the shards' write mode.
 */
final class ObjectBackupJob implements RestoreRun.Source {
  /** For this long after its stop, a continuous backup tries to save its last changes. */
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(30);

  /** Bounds an export, and the wait of a failed continuous backup for its next job. */
  private static final Duration SNAPSHOT_KEEP = Duration.ofDays(1);

  /** A thread holds up to three copies of an object, and often waits for the object store. */
  private static final int DEFAULT_THREAD_COUNT =
      (int) Math.max(2, Math.min(8, Runtime.getRuntime().maxMemory() / (240 << 20)));

  private final ServerAccess server;
  private final BackupJob job;
  private final JobContext context;
  private final BackupObjects objects;
  private final ProbeKvClient client;
  private @Nullable ObjectBackup restoredBackup;

  private ObjectBackupJob(
      ServerAccess server,
      BackupJob job,
      JobContext context,
      BackupObjects objects,
      ProbeKvClient client) {
    this.server = server;
    this.job = job;
    this.context = context;
    this.objects = objects;
    this.client = client;
  }

  /** Blocks until the job has its result in {@code context}. */
  static void runJob(ServerAccess server, BackupJob job, JobContext context) {
    Duration stopTimeout =
        job.spec().kind() == BackupJob.Kind.CONTINUOUS_BACKUP ? STOP_TIMEOUT : Duration.ZERO;
    S3ObjectStore.RetryListener listener = message -> context.recordRetry(message, stopTimeout);
    try (BackupObjects objects = server.openObjects(job.spec().location(), listener);
        ProbeKvClient client = server.connectClient()) {
      context.setResult(
          BackupJob.State.SUCCEEDED,
          new ObjectBackupJob(server, job, context, objects, client).runThroughOutages());
    } catch (IOException | InterruptedException | RuntimeException e) {
      context.setResult(BackupJob.State.FAILED, ServerAccess.describeError(e));
    }
  }

  long getId() {
    return job.id();
  }

  private String runThroughOutages() throws IOException, InterruptedException {
    requireSettings();
    while (true) {
      try {
        return switch (job.spec().kind()) {
          case BACKUP -> writeBackup();
          case CONTINUOUS_BACKUP -> {
            context.awaitAdmission();
            yield writeContinuousBackup();
          }
          case RESTORE ->
              new RestoreRun(client, server.createClientOptions(), job.spec().restore(), job.id())
                  .restoreBackup(this);
          case VERIFICATION -> {
            BackupIndex index = verifyBackup();
            yield server
                .heap()
                .runWithThreadPermit(() -> BackupVerifier.describeIntactBackup(index));
          }
        };
      } catch (ProbeKvException | RequestFailedException e) {
        if (isRefusal(e)) {
          throw e;
        }
        context.requireRunning();
        context.getMessages().println("Waiting for the cluster: " + ServerAccess.describeError(e));
        Thread.sleep(1000);
      }
    }
  }

  /** Returns whether the cluster would answer a repeat alike, so that the job fails. */
  private static boolean isRefusal(Exception failure) {
    return failure instanceof ProbeKvException reply && reply.getCode() == ErrorCode.ERR;
  }

  private void requireSettings() {
    BackupJob.Spec spec = job.spec();
    String endpoint = server.getEndpoint().toString();
    if (!spec.endpoint().isEmpty() && !spec.endpoint().equals(endpoint)) {
      throw new IllegalArgumentException(
          "the servers use only their own --s3-endpoint, which is "
              + endpoint
              + ", not "
              + spec.endpoint());
    }
    if (spec.keyId() != ObjectCipher.NO_KEY && spec.keyId() != objects.cipher().getKeyId()) {
      throw new IllegalArgumentException(
          "the servers use only their own --backup-key-file, which does not have the command's key");
    }
  }

  private String writeBackup() throws IOException, InterruptedException {
    ObjectBackup earlier = findEarlierBackup();
    // The snapshot of an earlier job lacks the commits that were acknowledged since.
    boolean isResumed = earlier != null && earlier.getId() == job.id();
    ObjectBackup backup = isResumed ? Objects.requireNonNull(earlier) : createBackup(earlier);
    long keyCount = exportRanges(backup);
    return String.format(
        Locale.ROOT,
        "Backed up %s%,d keys as of %s to %s",
        isResumed ? "the remaining " : "",
        keyCount,
        FeedCursor.toInstant(backup.getSnapshotTimestamp()),
        objects.location());
  }

  private String writeContinuousBackup() throws IOException, InterruptedException {
    ObjectDestination destination =
        new ObjectDestination(objects.location().toString(), this, findEarlierBackup());
    context.setSavedTimestampSource(destination::getRestorableTimestamp);
    BackupRun run =
        new BackupRun(
            client,
            destination,
            new BackupLease(client, context.getMessages()),
            new WallClockPoller(client, server.createClientOptions()),
            1,
            context.getMessages());
    run.stopWhen(context::isStopRequested);
    run.openBackup(true);
    run.copyCluster(true);
    return objects.location() + " is " + destination.getState().describeRestorableRange();
  }

  /**
   * Returns the backup to continue or to replace, or null. Throws if the location has any other.
   */
  private @Nullable ObjectBackup findEarlierBackup() throws IOException {
    ObjectBackup earlier = ObjectBackup.findBackup(objects);
    if (earlier == null) {
      return null;
    }
    boolean isContinuous = job.spec().kind() == BackupJob.Kind.CONTINUOUS_BACKUP;
    if (earlier.getHeader().start().clusterId() != client.getClusterMap().clusterId()
        || earlier.getHeader().isContinuous() != isContinuous) {
      throw earlier.createOccupiedError();
    }
    if (!isContinuous && earlier.getId() != job.id()) {
      if (!earlier.isReplaceable()) {
        throw earlier.createOccupiedError();
      }
      // Only from cluster version 4 on does the feed have a scope, and every server read a
      // successor.
      if (client.getFeedAdmin().fetchSummary().scope() == null) {
        throw new IllegalStateException(
            objects.location()
                + " has an incomplete backup, which can be replaced only after 'probekv upgrade finalize'; back up to a new location");
      }
      return earlier;
    }
    // The snapshot is deleted after the last range is written, so it is looked for first.
    SnapshotInfo snapshot = findSnapshot(earlier.getId());
    if ((snapshot == null || snapshot.timestamp() != earlier.getSnapshotTimestamp())
        && !earlier.listMissingRanges().isEmpty()) {
      throw new IllegalStateException(
          objects.location()
              + " has an incomplete backup whose snapshot was deleted, dropped or has expired; back up to a new location");
    }
    return earlier;
  }

  private @Nullable SnapshotInfo findSnapshot(long backupId) {
    return client.getSnapshotAdmin().list().stream()
        .filter(snapshot -> snapshot.name().equals(BackupJob.formatSnapshotName(backupId)))
        .filter(snapshot -> snapshot.state() != SnapshotInfo.State.DROPPED)
        .findAny()
        .orElse(null);
  }

  /** The job's lease has every change after {@code feedTimestamp}. */
  ObjectBackup createContinuousBackup(long feedTimestamp) throws IOException {
    ObjectBackup.recordFeedTimestamp(objects, job.id(), feedTimestamp);
    try {
      return createBackup(null);
    } catch (ProbeKvException e) {
      // A deposed coordinator is also refused, once its successor has a header and needs the lease.
      if (isRefusal(e) && ObjectBackup.findBackup(objects) == null) {
        throw new IllegalStateException(e.getMessage(), e);
      }
      throw e;
    }
  }

  /** Takes the snapshot, unless an earlier coordinator has, and writes the header. */
  private ObjectBackup createBackup(@Nullable ObjectBackup replaced) throws IOException {
    if (replaced != null) {
      deleteSnapshot(replaced.getId());
    }
    String name = BackupJob.formatSnapshotName(job.id());
    SnapshotInfo snapshot = findSnapshot(job.id());
    try {
      snapshot =
          snapshot != null ? snapshot : client.getSnapshotAdmin().create(name, null, SNAPSHOT_KEEP);
    } catch (ProbeKvException e) {
      snapshot = e.getReason() == FailureReason.SNAPSHOT_EXISTS ? findSnapshot(job.id()) : null;
      if (snapshot == null) {
        throw e;
      }
    }
    try {
      ScanPage markers =
          SnapshotScanner.readFirstKeys(
              client,
              SnapshotScanner.OPTIONS.withSnapshot(name, snapshot.timestamp()),
              RestoreIntervals.MARKER_PREFIX);
      markers.entries().forEach(BackupRun::refuseRestoreMarker);
      return ObjectBackup.createBackup(
          objects,
          new ObjectBackup.Header(
              new BackupBlock.Header(
                  client.getClusterMap().clusterId(),
                  job.id(),
                  snapshot.timestamp(),
                  markers.scope()),
              job.spec().kind() == BackupJob.Kind.CONTINUOUS_BACKUP),
          replaced);
    } catch (IOException | IllegalStateException e) {
      deleteSnapshot(job.id());
      throw e;
    }
  }

  /** Has the servers export the missing ranges, and returns the number of their keys. */
  long exportRanges(ObjectBackup backup) throws IOException, InterruptedException {
    AtomicLong keyCount = new AtomicLong();
    try {
      distributeRanges(
          createTask(RangeTask.Action.EXPORT, backup, null),
          "Backing up",
          backup.listMissingRanges(),
          result -> keyCount.addAndGet(result.keyCount()));
    } catch (IOException e) {
      if (context.isStopRequested()) {
        deleteSnapshot(backup.getId());
      }
      throw e;
    }
    deleteSnapshot(backup.getId());
    backup.requireUnreplaced();
    return keyCount.get();
  }

  /** An interrupted coordinator has a successor, which needs the snapshot. */
  private void deleteSnapshot(long backupId) {
    if (!Thread.currentThread().isInterrupted()) {
      client.getSnapshotAdmin().delete(BackupJob.formatSnapshotName(backupId));
    }
  }

  @Override
  public BackupIndex verifyBackup() throws IOException, InterruptedException {
    ObjectBackup backup = ObjectBackup.openBackup(objects);
    restoredBackup = backup;
    BackupIndex index = server.heap().runWithThreadPermit(() -> backup.openIndex(true));
    distributeRanges(
        createTask(RangeTask.Action.VERIFY, backup, null),
        "Verifying",
        SlotRanges.listIndexes(job.spec().restore().prefix()),
        index::setKeyCount);
    return index;
  }

  @Override
  public void loadRanges(RestoreRun.LoadRequest request, Consumer<RangeTask.Result> onLoaded)
      throws IOException, InterruptedException {
    distributeRanges(
        createTask(RangeTask.Action.LOAD, Objects.requireNonNull(restoredBackup), request),
        "Restoring",
        request.rangeIndexes(),
        onLoaded);
  }

  private RangeTask createTask(
      RangeTask.Action action, ObjectBackup backup, RestoreRun.@Nullable LoadRequest load) {
    return new RangeTask(
        new SecureRandom().nextLong(),
        action,
        job.spec().location(),
        backup.getId(),
        job.spec().threadCount() != 0 ? job.spec().threadCount() : DEFAULT_THREAD_COUNT,
        job.spec().restore().prefix(),
        load == null ? 0 : load.timestamp(),
        load == null ? 0 : load.ownerId(),
        load == null ? 0 : load.startTimestamp(),
        load == null ? List.of() : load.skippedSlots());
  }

  @Override
  public void requireRunning() throws IOException {
    context.requireRunning();
  }

  private void distributeRanges(
      RangeTask task,
      String activity,
      List<Integer> rangeIndexes,
      Consumer<RangeTask.Result> onFinished)
      throws IOException, InterruptedException {
    try (RangeDistributor distributor =
        new RangeDistributor(
            client, Conversions.toConnectionOptions(server.createClientOptions()), task, context)) {
      distributor.processRanges(activity, rangeIndexes, onFinished);
    }
  }
}
