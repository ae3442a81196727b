package io.probekv.server.backup;

import io.probekv.core.placement.agent.Placement;
import io.probekv.core.runtime.Loop;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.backup.BackupJob;
import io.probekv.protocol.client.ClusterRequest;
import io.probekv.protocol.client.Reply;
import java.util.List;
import java.util.Map;
import java.util.ServiceLoader;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Connects the {@link BackupService} to its server, on loop 0. */
public final class BackupHost {
  private static final long TICK_MS = 200;

  private final Loop loop;
  private final Placement placement;
  private final BackupService.Settings settings;
  private @Nullable BackupService service;
  private Map<Long, BackupJob.Status> statusesById = Map.of();

  public BackupHost(Loop loop, Placement placement, BackupService.Settings settings) {
    this.loop = loop;
    this.placement = placement;
    this.settings = settings;
    loop.getMeters().counter(BackupJob.FAILED_METRIC);
    loop.schedule(TICK_MS, this::tick);
  }

  public Reply processRanges(ClusterRequest.ProcessRanges request) {
    return getService().processRanges(request);
  }

  private void tick() {
    loop.schedule(TICK_MS, this::tick);
    List<BackupJob> jobs = placement.exchangeBackupJobs(statusesById);
    if (service != null || !jobs.isEmpty()) {
      statusesById = getService().coordinateJobs(jobs);
    }
  }

  private BackupService getService() {
    if (service == null) {
      service =
          ServiceLoader.load(BackupService.Provider.class)
              .findFirst()
              .map(provider -> provider.createService(settings))
              .orElseGet(MissingService::new);
    }
    return service;
  }

  /** Stands in if the server was started with only its own jar. */
  private static final class MissingService implements BackupService {
    private static final String MESSAGE =
        "a server's class path lacks probekv-backup; start it with bin/probekv";

    @Override
    public Map<Long, BackupJob.Status> coordinateJobs(List<BackupJob> jobs) {
      return jobs.stream()
          .collect(
              Collectors.toMap(
                  BackupJob::id, job -> new BackupJob.Status(BackupJob.State.FAILED, MESSAGE, 0)));
    }

    @Override
    public Reply processRanges(ClusterRequest.ProcessRanges request) {
      return Reply.Failure.of(ErrorCode.ERR, MESSAGE);
    }
  }
}
