package io.probekv.server.bootstrap;

import io.netty.util.concurrent.DefaultThreadFactory;
import io.probekv.protocol.client.ClusterReply;
import io.probekv.protocol.client.ClusterRequest;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.server.loop.FatalErrors;
import io.probekv.transport.RequestFailedException;
import io.probekv.transport.ServerConnection;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Fetches the seeds' maps for a server that is a group's only voter. Its data directory may be a
 * copy from before the cluster grew, and only the seeds can show that.
 */
public final class SeedMapFetcher {
  private static final long RETRY_MS = 1000;

  private final JoinSettings settings;
  private final ClusterMap startMap;
  private final List<String> seeds;
  private final ScheduledExecutorService executor =
      Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("probekv-seeds", true));

  public SeedMapFetcher(JoinSettings settings, Assignment assignment) {
    this.settings = settings;
    startMap = assignment.map();
    boolean isSoleVoter =
        startMap.listGroups().stream()
            .anyMatch(group -> group.replicas().equals(List.of(assignment.serverId())));
    seeds = isSoleVoter && !assignment.isBootstrapping() ? settings.seeds() : List.of();
  }

  /** Returns the seeds that {@link #fetchMaps} asks. */
  public List<String> getSeeds() {
    return seeds;
  }

  /**
   * Asks each seed until it answers, and then calls {@code onAnswer} on another thread. A seed
   * outside the cluster yields the start map.
   */
  public void fetchMaps(BiConsumer<String, ClusterMap> onAnswer) {
    seeds.forEach(seed -> scheduleFetch(seed, 0, onAnswer));
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The task handles its own failures.
  private void scheduleFetch(String seed, long delayMs, BiConsumer<String, ClusterMap> onAnswer) {
    Runnable fetch =
        () -> {
          ClusterMap map = tryFetchMap(seed);
          if (map == null) {
            scheduleFetch(seed, RETRY_MS, onAnswer);
          } else {
            onAnswer.accept(seed, map);
          }
        };
    executor.schedule(() -> FatalErrors.runOrHalt(fetch), delayMs, TimeUnit.MILLISECONDS);
  }

  private @Nullable ClusterMap tryFetchMap(String seed) {
    try (ServerConnection connection = ServerConnection.open(seed, settings.options().get())) {
      return connection.call(new ClusterRequest.GetIdentity(), ClusterReply.class)
                  instanceof ClusterReply.Assigned assigned
              && assigned.plan().map().clusterId() == startMap.clusterId()
          ? connection.call(new ClusterRequest.GetMap(), ClusterReply.CurrentMap.class).map()
          : startMap;
    } catch (RequestFailedException e) {
      // The replica's status names the seeds that have not answered.
      return null;
    }
  }
}
