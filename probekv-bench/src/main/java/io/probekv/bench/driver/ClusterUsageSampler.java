package io.probekv.bench.driver;

import io.probekv.bench.measure.Metrics;
import io.probekv.bench.measure.UsageSampler;
import io.probekv.client.ClientOptions;
import io.probekv.client.ProbeKvClient;
import io.probekv.client.ServerConnection;
import io.probekv.protocol.client.InspectReply;
import io.probekv.protocol.client.InspectRequest;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/** Asks every server in the cluster map for its CPU time and sent messages. */
public final class ClusterUsageSampler implements UsageSampler, AutoCloseable {
  private static final int MAX_CONCURRENT_REQUESTS = 16;
  private static final int TIMEOUT_SECONDS = 2;
  private final ProbeKvClient client;
  private final ClientOptions options;
  private final ExecutorService executor = Executors.newFixedThreadPool(MAX_CONCURRENT_REQUESTS);

  public ClusterUsageSampler(ProbeKvClient client, ClientOptions options) {
    this.client = client;
    this.options = options.withConnectionTimeout(Duration.ofSeconds(TIMEOUT_SECONDS));
  }

  @Override
  public CompletableFuture<Map<String, Map<String, Long>>> sampleUsage() {
    Map<String, Map<String, Long>> usage = new ConcurrentHashMap<>();
    CompletableFuture<?>[] requests =
        client.getClusterMap().servers().stream()
            .map(
                server ->
                    CompletableFuture.runAsync(
                            () -> usage.put(server.address(), requestCounters(server.address())),
                            executor)
                        .orTimeout(TIMEOUT_SECONDS, TimeUnit.SECONDS))
            .toArray(CompletableFuture<?>[]::new);
    // A server that is down or paused is left out, which the report's count of sampled servers
    // shows.
    return CompletableFuture.allOf(requests).handle((result, error) -> Map.copyOf(usage));
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }

  private Map<String, Long> requestCounters(String address) {
    try (ServerConnection connection = ServerConnection.open(address, options)) {
      InspectReply.Status status =
          connection.call(new InspectRequest.GetStatus(), InspectReply.Status.class);
      Map<String, Long> counters = new HashMap<>();
      counters.put(Metrics.SERVER_CPU_MICROS, status.processCpuNanos() / 1000);
      status
          .messageCounts()
          .forEach(sent -> counters.put(Metrics.MESSAGES_PREFIX + sent.family(), sent.count()));
      return counters;
    }
  }
}
