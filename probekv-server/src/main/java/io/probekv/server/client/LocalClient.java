package io.probekv.server.client;

import io.netty.util.concurrent.DefaultThreadFactory;
import io.probekv.client.ClientOptions;
import io.probekv.client.ProbeKvClient;
import io.probekv.protocol.cluster.ClusterMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * A server's client of its own cluster, for work that reads or writes many shards off the loops. It
 * has the server's role, and costs nothing until its first use. Thread-safe.
 */
public final class LocalClient {
  private final String address;
  private final long clusterId;
  private final @Nullable SSLContext sslContext;
  private @Nullable CompletableFuture<ProbeKvClient> client;

  /** {@code address} and {@code sslContext} are the server's. */
  public LocalClient(String address, long clusterId, @Nullable SSLContext sslContext) {
    this.address = address;
    this.clusterId = clusterId;
    this.sslContext = sslContext;
  }

  /**
   * Connects a client with one thread, without blocking the caller.
   *
   * @param clusterId the only cluster to accept, or 0 for any
   * @param loadSslContext may block; returns null for plain TCP
   */
  public static CompletableFuture<ProbeKvClient> connectAsync(
      String addresses, long clusterId, Supplier<@Nullable SSLContext> loadSslContext) {
    return CompletableFuture.supplyAsync(
        () -> {
          ClientOptions options = ClientOptions.DEFAULT.withThreadCount(1);
          if (clusterId != 0) {
            options = options.withClusterId(ClusterMap.formatClusterId(clusterId));
          }
          return ProbeKvClient.connect(addresses, options.withSslContext(loadSslContext.get()));
        },
        task -> new DefaultThreadFactory("connect", true).newThread(task).start());
  }

  /** Returns the shared client, which nobody closes. After a failure it connects again. */
  public synchronized CompletableFuture<ProbeKvClient> getClientAsync() {
    if (client == null || client.isCompletedExceptionally()) {
      client = connectAsync(address, clusterId, () -> sslContext);
    }
    return client;
  }
}
