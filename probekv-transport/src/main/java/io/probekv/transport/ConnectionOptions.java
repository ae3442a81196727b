package io.probekv.transport;

import java.time.Duration;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * The settings of a {@link Connection}.
 *
 * @param failoverTimeout how long pings may stay unanswered before the abandonable requests fail
 * @param connectionTimeout how long pings may stay unanswered before the connection closes
 * @param sslContext null for plain TCP
 * @param clusterId the only cluster to accept, or 0 for any
 */
public record ConnectionOptions(
    Duration failoverTimeout,
    Duration connectionTimeout,
    @Nullable SSLContext sslContext,
    long clusterId) {
  public static final ConnectionOptions DEFAULT =
      new ConnectionOptions(Duration.ofSeconds(1), Duration.ofSeconds(10), null, 0);

  public ConnectionOptions withSslContext(@Nullable SSLContext value) {
    return new ConnectionOptions(failoverTimeout, connectionTimeout, value, clusterId);
  }

  public ConnectionOptions withClusterId(long value) {
    return new ConnectionOptions(failoverTimeout, connectionTimeout, sslContext, value);
  }
}
