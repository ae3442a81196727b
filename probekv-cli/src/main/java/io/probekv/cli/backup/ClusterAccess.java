package io.probekv.cli.backup;

import io.probekv.cli.common.ConnectOptions;
import io.probekv.client.ProbeKvClient;
import io.probekv.server.command.OptionChecks;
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

  @Option(
      names = "--threads",
      paramLabel = "N",
      description =
          "Slot ranges to process at once (default, per server: 1 for a backup and 4 for a restore; at most 64).")
  @Nullable Integer threadCount;

  ProbeKvClient connectClient() {
    if (threadCount != null) {
      OptionChecks.requireRange("--threads", threadCount, 1, SlotRanges.COUNT);
    }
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
