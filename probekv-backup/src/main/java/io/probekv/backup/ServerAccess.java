package io.probekv.backup;

import io.probekv.client.ClientOptions;
import io.probekv.client.ProbeKvClient;
import io.probekv.protocol.Printable;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.server.backup.BackupService;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** How a server's jobs and workers reach their cluster and the object store. */
record ServerAccess(BackupService.Settings settings, HeapBudget heap) {
  /** A restore shares the heap with its server, and sorts larger changes on disk. */
  static final long MAX_BUFFERED_BYTES = 16 << 20;

  /** Less than a lease on the change feed lasts. */
  private static final Duration OUTAGE_TIMEOUT = Duration.ofMinutes(30);

  private static final Logger LOG = LoggerFactory.getLogger(ServerAccess.class);
  private static final int MAX_MESSAGE_LENGTH = 2000;

  ClientOptions createClientOptions() {
    return ClientOptions.DEFAULT
        .withThreadCount(2)
        .withClusterId(ClusterMap.formatClusterId(settings.clusterId()))
        .withSslContext(settings.sslContext());
  }

  ProbeKvClient connectClient() throws InterruptedException {
    return OutageRetries.retryUntilAvailable(
        () -> ProbeKvClient.connect(settings.address(), createClientOptions()),
        new PrintWriter(java.io.Writer.nullWriter()));
  }

  URI getEndpoint() {
    if (settings.endpoint() == null) {
      throw new IllegalStateException(
          "server " + settings.serverId() + " was started without --s3-endpoint");
    }
    return settings.endpoint();
  }

  BackupObjects openObjects(String locationText, S3ObjectStore.RetryListener listener)
      throws IOException {
    S3Location location = S3Location.parseLocation(locationText);
    ObjectCipher cipher = ObjectCipher.loadFrom(settings.keyFile());
    return new BackupObjects(
        location, new S3ObjectStore(getEndpoint(), location, OUTAGE_TIMEOUT, listener), cipher);
  }

  static Path getTemporaryDirectory() {
    return Path.of(System.getProperty("java.io.tmpdir"));
  }

  static Thread startThread(String name, Runnable task) {
    Thread thread = new Thread(task, name);
    thread.setDaemon(true);
    thread.start();
    return thread;
  }

  static String describeError(Exception error) {
    LOG.debug("A backup's task has ended", error);
    String message =
        Printable.escapeText(Objects.requireNonNullElse(error.getMessage(), error.toString()));
    return Printable.truncateText(message, MAX_MESSAGE_LENGTH);
  }
}
