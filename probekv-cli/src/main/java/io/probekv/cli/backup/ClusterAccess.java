package io.probekv.cli.backup;

import io.probekv.backup.ObjectCipher;
import io.probekv.backup.S3Location;
import io.probekv.cli.common.ConnectOptions;
import io.probekv.client.ProbeKvClient;
import io.probekv.protocol.backup.BackupJob;
import io.probekv.protocol.backup.RestoreOptions;
import io.probekv.server.backup.ObjectStoreOptions;
import io.probekv.server.command.OptionChecks;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options with which a backup or restore uses a cluster. */
final class ClusterAccess {
  /** More would double the latency of a live cluster for a third less time. */
  static final int BACKUP_THREADS_PER_SERVER = 1;

  static final int RESTORE_THREADS_PER_SERVER = 4;
  private static final int MAX_DEFAULT_THREADS = 64;

  @Mixin ConnectOptions connection = new ConnectOptions();
  @Mixin ObjectStoreOptions objectStore = new ObjectStoreOptions();

  @Option(
      names = "--threads",
      paramLabel = "N",
      description =
          "Slot ranges to process at once (default, per server: 1 for a backup and 4 for a restore; at most 64). For s3://, the number on each server (default: 2 to 8, by its heap).")
  @Nullable Integer threadCount;

  /** Returns the servers' job for {@code path}, or null if that is local. */
  BackupJob.@Nullable Spec createJobSpec(BackupJob.Kind kind, String path, RestoreOptions options)
      throws IOException {
    if (threadCount != null) {
      OptionChecks.requireRange("--threads", threadCount, 1, BackupJob.Spec.MAX_THREAD_COUNT);
    }
    return createJobSpec(
        kind, path, objectStore, Objects.requireNonNullElse(threadCount, 0), options);
  }

  static BackupJob.@Nullable Spec createJobSpec(
      BackupJob.Kind kind,
      String path,
      ObjectStoreOptions objectStore,
      int threadCount,
      RestoreOptions options)
      throws IOException {
    S3Location location = S3Location.parsePath(path);
    URI endpoint = objectStore.parseEndpoint();
    Path keyFile = objectStore.checkKeyFile();
    if (location != null) {
      return new BackupJob.Spec(
          kind,
          location.toString(),
          Objects.toString(endpoint, ""),
          ObjectCipher.loadFrom(keyFile).getKeyId(),
          threadCount,
          options);
    }
    if (endpoint != null || keyFile != null) {
      throw new IllegalArgumentException(
          "--s3-endpoint and --backup-key-file apply only to s3://, and not to " + path);
    }
    return null;
  }

  ProbeKvClient connectClient() {
    int loopCount = Math.max(2, Math.min(8, Runtime.getRuntime().availableProcessors() / 2));
    return ProbeKvClient.connect(
        String.join(",", connection.getAddresses()),
        connection.createClientOptions().withThreadCount(loopCount));
  }

  int getThreadCount(ProbeKvClient client, int threadsPerServer) {
    return threadCount != null
        ? threadCount
        : Math.min(MAX_DEFAULT_THREADS, threadsPerServer * client.getClusterMap().servers().size());
  }
}
