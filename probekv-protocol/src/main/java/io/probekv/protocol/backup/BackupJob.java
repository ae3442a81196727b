package io.probekv.protocol.backup;

import io.probekv.protocol.Limits;
import io.probekv.protocol.wire.Fixed;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Work on one backup in an object store. The placement group records it, and the server that leads
 * that group coordinates it.
 */
public record BackupJob(@Fixed long id, Spec spec, Status status) {
  /** Counts the jobs that have failed. */
  public static final String FAILED_METRIC = "probekv.backup.jobs.failed";

  /** What a job does. */
  public enum Kind {
    BACKUP,
    CONTINUOUS_BACKUP,
    RESTORE,
    VERIFICATION
  }

  /** The stage of a job. */
  public enum State {
    RUNNING,
    STOPPING,
    SUCCEEDED,
    FAILED;

    public boolean hasEnded() {
      return this == SUCCEEDED || this == FAILED;
    }
  }

  /**
   * What the operator has asked for.
   *
   * @param location {@code s3://BUCKET/PREFIX}
   * @param endpoint empty, or the endpoint that the servers must have been started with
   * @param keyId 0, or the id of the key that they must have been started with
   * @param threadCount for each server, or 0 for the default
   */
  public record Spec(
      Kind kind,
      String location,
      String endpoint,
      long keyId,
      int threadCount,
      RestoreOptions restore) {
    public static final int MAX_THREAD_COUNT = 256;
    private static final int MAX_TEXT_LENGTH = 1024;

    /** Returns a message that names a component beyond its limit, or null. */
    public @Nullable String findProblem() {
      return Limits.findFirstProblem(
          Limits.checkRange(
              "length of the location, endpoint and time",
              location.length() + endpoint.length() + restore.time().length(),
              1,
              MAX_TEXT_LENGTH),
          Limits.checkRange("threadCount", threadCount, 0, MAX_THREAD_COUNT),
          Limits.checkKeys(List.of(restore.prefix())));
    }

    /** Returns whether a job with {@code other} has the same result. */
    public boolean hasSameResult(Spec other) {
      return kind == other.kind
          && location.equals(other.location)
          && (other.endpoint.isEmpty() || other.endpoint.equals(endpoint))
          && (other.keyId == 0 || other.keyId == keyId)
          && restore.time().equals(other.restore.time())
          && restore.prefix().equals(other.restore.prefix());
    }

    public boolean isBackup() {
      return kind == Kind.BACKUP || kind == Kind.CONTINUOUS_BACKUP;
    }
  }

  /**
   * A job's progress or result.
   *
   * @param savedTimestamp a continuous backup can be restored up to it; otherwise 0
   */
  public record Status(State state, String message, long savedTimestamp) {}

  /** Names the snapshot of the backup that the job {@code id} has started. */
  public static String formatSnapshotName(long id) {
    return "backup-%016x".formatted(id);
  }

  public BackupJob withStatus(Status newStatus) {
    return new BackupJob(id, spec, newStatus);
  }

  public boolean hasEnded() {
    return status.state().hasEnded();
  }
}
