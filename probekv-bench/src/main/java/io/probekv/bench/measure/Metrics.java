package io.probekv.bench.measure;

/**
 * The names of the counters and histograms that the report reads. Scenarios define further ones.
 */
public final class Metrics {
  /** Counts scheduled arrivals of the main workload, reads included. */
  public static final String OFFERED = "offered";

  public static final String COMMITTED = "committed";
  public static final String DECLINED = "declined";
  public static final String ROLLED_BACK = "rolled_back";
  public static final String READS = "reads";

  /** Counts, and records the latency of, transactions that failed after retries. */
  public static final String FAILED = "failed";

  /** The latency of every transaction that is not a read and did not fail. */
  public static final String PAYMENT_LATENCY = "payment";

  /** Followed by an error code; counts failed attempts. */
  public static final String ABORTS_PREFIX = "aborts.";

  /** Followed by an error code; counts transactions that failed after retries. */
  public static final String FAILURES_PREFIX = "failures.";

  /** Followed by a transaction type; counts transactions that failed after retries. */
  public static final String FAILED_TYPE_PREFIX = "failed_by_type.";

  /** For each batch of the change feed, the time from its first commit until it was checked. */
  public static final String FEED_LAG = "feed_lag";

  /** The mean time that the threads of the feed's consumer spent on batches. */
  public static final String FEED_BUSY_MICROS = "feed_busy_us";

  /** For a sample of arrivals, the time until the client could start their transaction. */
  public static final String GENERATOR_DELAY = "generator_delay";

  /** Followed by a message family; counts messages that servers sent. */
  public static final String MESSAGES_PREFIX = "messages.";

  public static final String SERVER_CPU_MICROS = "server_cpu_us";
  public static final String CLIENT_CPU_MICROS = "client_cpu_us";

  /** Counts the machines that stopped their arrivals in a step, because it had missed the SLO. */
  public static final String STOPPED_EARLY = "stopped_early";

  /** Counts, for each step, the server processes that answered at both of its ends. */
  public static final String SAMPLED_SERVERS = "sampled_servers";

  private Metrics() {}
}
