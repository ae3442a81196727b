package io.probekv.cli.bench;

import io.probekv.server.command.OptionChecks;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Selects and tunes the system under test. */
final class TargetOptions {
  /** See journal/measurements/generator-capacity.md. */
  private static final int RATE_PER_THREAD = 50_000;

  enum Kind {
    PROBEKV,
    RESP,
    POSTGRES,
    RESPONDER
  }

  @Option(
      names = "--target",
      paramLabel = "T",
      description =
          "probekv (the Java client; default), resp, postgres, or responder, which does no work and measures only the load generator.")
  Kind kind = Kind.PROBEKV;

  @Option(
      names = "--client-threads",
      paramLabel = "N",
      description =
          "Event loops of the client (default: half of the CPUs, 1 to 3; above 150000 payments a second, one per 50000).")
  @Nullable Integer threadCount;

  @Option(
      names = "--connections",
      paramLabel = "N",
      description = "Size of the connection pool (resp: 1024; postgres: 32).")
  @Nullable Integer connectionCount;

  @Option(
      names = "--resp-shared-connections",
      paramLabel = "N",
      description =
          "Connections per server and client thread that carry many payments at once (default: 8).")
  int sharedConnectionCount = 8;

  // Models an application with an ordinary connection pool. No reply waits for another payment's,
  // but it is off because it takes more system calls. See journal/decisions/bench-resp-driver.md.
  @Option(
      names = "--resp-no-chaining",
      description = "Give every transaction a pooled connection of its own.")
  boolean disablesSharing;

  // Models a stock client behind a load balancer. It is off because each payment then takes more
  // messages between servers. See journal/decisions/resp-routing.md.
  @Option(
      names = "--resp-no-routing",
      description = "Send each transaction to any server, instead of the leader that SLOTS names.")
  boolean disablesRouting;

  @Option(
      names = "--feed-partitions",
      paramLabel = "N",
      description = "Consumers that share the change feed of payments-production (default: 1).")
  int feedPartitionCount = 1;

  @Option(
      names = "--postgres-url",
      paramLabel = "URL",
      description = "JDBC URL. The load replaces the schema probekv_bench.")
  String postgresUrl = "";

  @Option(
      names = "--postgres-pids",
      paramLabel = "PID",
      split = ",",
      description = "Local postmasters, whose process trees' CPU time is reported.")
  List<Long> postgresPids = new ArrayList<>();

  @Option(
      names = "--postgres-deadlock-timeout-ms",
      paramLabel = "MS",
      description = "deadlock_timeout; 0 keeps the server's setting (default: 10).")
  int deadlockTimeoutMs = 10;

  @Option(
      names = "--postgres-merchant-first",
      description = "Lock merchants before fee accounts at commit, instead of after.")
  boolean locksMerchantFirst;

  /** The highest known rate of this process, in payments a second. */
  double ownRate;

  /** More loops than the rate needs send smaller batches, which costs the servers CPU time. */
  int resolveThreadCount() {
    int cpuCount = Runtime.getRuntime().availableProcessors();
    int baseCount = Math.max(1, Math.min(3, cpuCount / 2));
    int countForRate = (int) Math.ceil(ownRate / RATE_PER_THREAD);
    int defaultCount =
        countForRate <= 3
            ? baseCount
            : Math.max(baseCount, Math.min(countForRate, cpuCount * 3 / 4));
    return DataOptions.resolveCount("--client-threads", threadCount, defaultCount, 1, 256);
  }

  int resolveConnectionCount() {
    return DataOptions.resolveCount(
        "--connections", connectionCount, kind == Kind.POSTGRES ? 32 : 1_024, 1, 20_000);
  }

  void validateOptions() {
    resolveConnectionCount();
    OptionChecks.requireRange("--resp-shared-connections", sharedConnectionCount, 0, 1_000);
    resolveThreadCount();
    OptionChecks.requireRange("--feed-partitions", feedPartitionCount, 1, 64);
    OptionChecks.requireRange("--postgres-deadlock-timeout-ms", deadlockTimeoutMs, 0, 60_000);
    if (kind == Kind.POSTGRES
        ? !postgresUrl.startsWith("jdbc:postgresql:")
        : !postgresUrl.isEmpty()) {
      throw new IllegalArgumentException(
          "--target postgres and --postgres-url jdbc:postgresql://... need each other");
    }
  }
}
