package io.probekv.cli.backup;

import io.probekv.cli.ConnectOptions;
import io.probekv.cli.OptionChecks;
import io.probekv.client.ProbeKvClient;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options with which a backup or restore uses a cluster. */
final class ClusterAccess {
  private static final int THREADS_PER_SERVER = 4;
  private static final int MAX_DEFAULT_THREADS = 64;

  @Mixin ConnectOptions connection = new ConnectOptions();

  @Option(
      names = "--threads",
      paramLabel = "N",
      description = "Slot ranges to process at once (default: 4 per server, at most 64).")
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

  int getThreadCount(ProbeKvClient client) {
    return threadCount != null
        ? threadCount
        : Math.min(
            MAX_DEFAULT_THREADS, THREADS_PER_SERVER * client.getClusterMap().servers().size());
  }
}
