package io.probekv.core.placement.group;

import io.probekv.core.runtime.Loop;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.backup.BackupJob;
import io.probekv.protocol.backup.BackupJob.State;
import io.probekv.protocol.backup.BackupJob.Status;
import io.probekv.protocol.client.ClusterReply;
import io.probekv.protocol.client.ClusterRequest;
import io.probekv.protocol.client.Reply;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The placement leader's side of backup jobs: it logs their start and end, and shows their
 * progress.
 */
public final class BackupJobTable {
  private static final int MAX_RUNNING_COUNT = 8;
  private static final int MAX_COUNT = 32;

  private final Loop loop;
  private final PlacementGroup group;
  private final Map<Long, Status> progressById = new HashMap<>();

  BackupJobTable(Loop loop, PlacementGroup group) {
    this.loop = loop;
    this.group = group;
  }

  /** Records what this server's jobs report, and returns those that it must run. */
  public List<BackupJob> exchangeJobs(Map<Long, Status> statusesById) {
    progressById.clear();
    for (BackupJob job : group.getBackupJobs()) {
      Status status = job.hasEnded() ? null : statusesById.get(job.id());
      if (status != null && !status.state().hasEnded()) {
        progressById.put(job.id(), status);
      } else if (status != null && group.canPropose()) {
        if (status.state() == State.FAILED && job.status().state() == State.RUNNING) {
          loop.getMeters().counter(BackupJob.FAILED_METRIC).increment();
        }
        replaceJob(job, job.withStatus(status), () -> {});
      }
    }
    return listRunningJobs();
  }

  /** Returns null if {@code request} must be repeated. */
  @Nullable Reply handleRequest(ClusterRequest.BackupJobRequest request, Runnable retry) {
    if (request instanceof ClusterRequest.StartBackupJob start) {
      return startJob(start, retry);
    }
    if (request instanceof ClusterRequest.StopBackupJob stop) {
      BackupJob job = findJob(stop.id());
      if (job != null && job.status().state() == State.RUNNING) {
        replaceJob(job, job.withStatus(new Status(State.STOPPING, "", 0)), retry);
        return null;
      }
    }
    return new ClusterReply.BackupJobs(
        group.getBackupJobs().stream().map(this::addProgress).toList());
  }

  private @Nullable Reply startJob(ClusterRequest.StartBackupJob start, Runnable retry) {
    BackupJob.Spec spec = start.spec();
    String problem = spec.findProblem();
    for (BackupJob job : group.getBackupJobs()) {
      if (job.id() == start.id() || canJoin(job, spec)) {
        return new ClusterReply.BackupJobs(List.of(addProgress(job)));
      }
      if (!job.hasEnded() && conflicts(job.spec(), spec)) {
        problem =
            "the cluster is running another job on "
                + job.spec().location()
                + "; see 'probekv backup-jobs'";
      }
    }
    if (listRunningJobs().size() >= MAX_RUNNING_COUNT) {
      problem =
          "the cluster is running the limit of "
              + MAX_RUNNING_COUNT
              + " jobs; see 'probekv backup-jobs'";
    }
    if (problem != null) {
      return Reply.Failure.of(ErrorCode.ERR, problem);
    }
    BackupJob oldest =
        group.getBackupJobs().size() < MAX_COUNT
            ? null
            : group.getBackupJobs().stream().filter(BackupJob::hasEnded).findFirst().orElseThrow();
    replaceJob(oldest, new BackupJob(start.id(), spec, new Status(State.RUNNING, "", 0)), retry);
    return null;
  }

  /** The result of an ended job may be false by now: its objects or keys may have been deleted. */
  private static boolean canJoin(BackupJob job, BackupJob.Spec spec) {
    return job.status().state() == State.RUNNING && job.spec().hasSameResult(spec);
  }

  private static boolean conflicts(BackupJob.Spec running, BackupJob.Spec added) {
    return running.isBackup()
        ? added.isBackup() && running.location().equals(added.location())
        : running.kind() == BackupJob.Kind.RESTORE && added.kind() == BackupJob.Kind.RESTORE;
  }

  private BackupJob addProgress(BackupJob job) {
    Status progress = progressById.get(job.id());
    return progress == null || job.hasEnded()
        ? job
        : job.withStatus(
            new Status(job.status().state(), progress.message(), progress.savedTimestamp()));
  }

  private List<BackupJob> listRunningJobs() {
    return group.getBackupJobs().stream().filter(job -> !job.hasEnded()).toList();
  }

  private @Nullable BackupJob findJob(long id) {
    return group.getBackupJobs().stream().filter(job -> job.id() == id).findAny().orElse(null);
  }

  /** Does nothing while another proposal is pending, so its callers are repeated. */
  private void replaceJob(
      @Nullable BackupJob removed, @Nullable BackupJob added, Runnable onApplied) {
    if (group.canPropose()) {
      List<BackupJob> jobs = new ArrayList<>(group.getBackupJobs());
      jobs.remove(removed);
      if (added != null) {
        jobs.add(added);
      }
      group.proposeBackupJobs(jobs, onApplied);
    }
  }
}
