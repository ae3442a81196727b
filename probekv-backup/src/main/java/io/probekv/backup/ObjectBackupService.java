package io.probekv.backup;

import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Printable;
import io.probekv.protocol.backup.BackupJob;
import io.probekv.protocol.backup.RangeTask;
import io.probekv.protocol.client.ClusterRequest;
import io.probekv.protocol.client.Reply;
import io.probekv.server.backup.BackupService;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Starts and stops the threads of a server's jobs and workers. */
public final class ObjectBackupService implements BackupService {
  private static final Logger LOG = LoggerFactory.getLogger(ObjectBackupService.class);

  /** Each job has one task at a time, and those of a deposed coordinator linger. */
  private static final int MAX_WORKER_COUNT = 16;

  /** Is named in {@code META-INF/services}. */
  public static final class Factory implements BackupService.Provider {
    @Override
    public BackupService createService(Settings settings) {
      return new ObjectBackupService(
          new ServerAccess(settings, new HeapBudget(Runtime.getRuntime().maxMemory())));
    }
  }

  private final ServerAccess server;
  private final Map<Long, RunningJob> jobsById = new HashMap<>();
  private final Map<RangeTask, RangeWorker> workersByTask = new HashMap<>();

  private ObjectBackupService(ServerAccess server) {
    this.server = server;
  }

  @Override
  public Map<Long, BackupJob.Status> coordinateJobs(List<BackupJob> jobs) {
    Map<Long, BackupJob.Status> statusesById = new HashMap<>();
    for (BackupJob job : jobs) {
      JobContext context = jobsById.computeIfAbsent(job.id(), id -> startJob(job)).context();
      if (job.status().state() == BackupJob.State.STOPPING) {
        context.requestStop();
      }
      statusesById.put(job.id(), context.getStatus());
    }
    for (long id : List.copyOf(jobsById.keySet())) {
      if (!statusesById.containsKey(id)) {
        Objects.requireNonNull(jobsById.remove(id)).thread().interrupt();
      }
    }
    server
        .heap()
        .admitContinuousBackups(
            jobs.stream()
                .filter(job -> job.spec().kind() == BackupJob.Kind.CONTINUOUS_BACKUP)
                .map(job -> Objects.requireNonNull(jobsById.get(job.id())))
                .toList());
    List.copyOf(workersByTask.entrySet()).stream()
        .filter(entry -> entry.getValue().isAbandoned())
        .forEach(entry -> stopWorker(entry.getKey()));
    return statusesById;
  }

  private RunningJob startJob(BackupJob job) {
    JobContext context = new JobContext();
    String description =
        job.spec().kind() + " job on " + Printable.escapeText(job.spec().location());
    Runnable task =
        () -> {
          LOG.info("Coordinating the {}", description);
          ObjectBackupJob.runJob(server, job, context);
          LOG.info("Left the {}: {}", description, context.getStatus().message());
        };
    return new RunningJob(context, ServerAccess.startThread("backup-job", task));
  }

  @Override
  public Reply processRanges(ClusterRequest.ProcessRanges request) {
    RangeTask task = request.task();
    if (IntStream.of(request.rangeIndexes())
            .anyMatch(index -> index < 0 || index >= SlotRanges.COUNT)
        || task.threadCount() < 1
        || task.threadCount() > BackupJob.Spec.MAX_THREAD_COUNT) {
      return Reply.Failure.of(ErrorCode.ERR, "a range index or the thread count is out of range");
    }
    if (request.rangeIndexes().length == 0) {
      stopWorker(task);
      return new Reply.Ok();
    }
    if (!workersByTask.containsKey(task) && workersByTask.size() >= MAX_WORKER_COUNT) {
      return Reply.Failure.of(
          ErrorCode.OVERLOADED,
          "the server runs the limit of " + MAX_WORKER_COUNT + " backup tasks");
    }
    return workersByTask
        .computeIfAbsent(task, unused -> new RangeWorker(server, task))
        .handleRequest(request.rangeIndexes());
  }

  private void stopWorker(RangeTask task) {
    RangeWorker worker = workersByTask.remove(task);
    if (worker != null) {
      worker.stop();
    }
  }
}
