package io.probekv.server.backup;

import io.probekv.protocol.backup.BackupJob;
import io.probekv.protocol.client.ClusterRequest;
import io.probekv.protocol.client.Reply;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.IntSupplier;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * A server's part in backups to an object store. It is loaded with the first job or task, so other
 * servers load none of its libraries. Loop 0 calls it, and no method blocks.
 */
public interface BackupService {
  /**
   * What the service knows of its server.
   *
   * @param sslContext for its clients of the cluster, or null for plain TCP
   * @param endpoint the only object store that it may use, or null for none
   * @param keyFile null to store backups unencrypted
   * @param getQueueingDelayMicros returns the longest of the loops, on any thread
   */
  record Settings(
      int serverId,
      String address,
      long clusterId,
      @Nullable SSLContext sslContext,
      @Nullable URI endpoint,
      @Nullable Path keyFile,
      IntSupplier getQueueingDelayMicros) {}

  /** Is found by {@link java.util.ServiceLoader}. */
  interface Provider {
    BackupService createService(Settings settings);
  }

  /** Is called periodically. Coordinates exactly {@code jobs}, and returns their statuses by id. */
  Map<Long, BackupJob.Status> coordinateJobs(List<BackupJob> jobs);

  Reply processRanges(ClusterRequest.ProcessRanges request);
}
