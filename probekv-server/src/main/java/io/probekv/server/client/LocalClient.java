package io.probekv.server.client;

import io.netty.util.concurrent.DefaultThreadFactory;
import io.probekv.client.ClientOptions;
import io.probekv.client.ProbeKvClient;
import io.probekv.protocol.cluster.ClusterMap;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A server's client of its own cluster, for work that reads or writes many shards off the loops. It
 * has the server's role, and costs nothing until its first use. Thread-safe.
 */
public final class LocalClient {
  private final String address;
  private final long clusterId;
  private final @Nullable Path tlsDirectory;
  private @Nullable CompletableFuture<ProbeKvClient> client;

  /** {@code address} and {@code tlsDirectory} are the server's. */
  public LocalClient(String address, long clusterId, @Nullable Path tlsDirectory) {
    this.address = address;
    this.clusterId = clusterId;
    this.tlsDirectory = tlsDirectory;
  }

  /**
   * Connects a client with one thread, without blocking the caller.
   *
   * @param clusterId the only cluster to accept, or 0 for any
   * @param credentials null for plain TCP
   */
  public static CompletableFuture<ProbeKvClient> connectAsync(
      String addresses, long clusterId, @Nullable Path credentials) {
    return CompletableFuture.supplyAsync(
        () -> {
          ClientOptions options = ClientOptions.DEFAULT.withThreadCount(1);
          if (clusterId != 0) {
            options = options.withClusterId(ClusterMap.formatClusterId(clusterId));
          }
          return ProbeKvClient.connect(
              addresses, credentials == null ? options : options.withCredentials(credentials));
        },
        task -> new DefaultThreadFactory("connect", true).newThread(task).start());
  }

  /** Returns the shared client, which nobody closes. After a failure it connects again. */
  public synchronized CompletableFuture<ProbeKvClient> getClientAsync() {
    if (client == null || client.isCompletedExceptionally()) {
      client = connectAsync(address, clusterId, tlsDirectory);
    }
    return client;
  }
}
