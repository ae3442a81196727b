import io.probekv.client.ClientOptions;
import io.probekv.client.ProbeKvClient;
import io.probekv.client.feed.FeedCommit;
import io.probekv.client.feed.FeedOptions;
import io.probekv.client.feed.Subscription;
import io.probekv.protocol.Key;
import io.probekv.protocol.Write;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.ConcurrentHistogram;

/**
 * Commits transactions of a payment's size, each on one shard, and measures the feed's delay for
 * four partitions. Usage: java -cp 'LIB/*' FeedRate.java ADDRESSES RATE WARMUP_SECONDS SECONDS
 */
public final class FeedRate {
  private static final int PARTITION_COUNT = 4;
  private static final int SENDER_COUNT = 2;
  private static final ConcurrentHistogram DELAYS_MS = new ConcurrentHistogram(600_000, 2);
  private static final LongAdder COMMITTED = new LongAdder();
  private static final LongAdder FAILED = new LongAdder();

  public static void main(String[] arguments) throws Exception {
    int rate = Integer.parseInt(arguments[1]);
    int warmupSeconds = Integer.parseInt(arguments[2]);
    int seconds = Integer.parseInt(arguments[3]);
    ProbeKvClient client =
        ProbeKvClient.connect(arguments[0], ClientOptions.DEFAULT.withThreadCount(5));
    client.getFeedAdmin().setRetention(Duration.ofMinutes(1));
    for (int index = 0; index < PARTITION_COUNT; index++) {
      Subscription feed =
          ProbeKvClient.connect(arguments[0], ClientOptions.DEFAULT.withThreadCount(1))
              .subscribe(FeedOptions.DEFAULT.withPartition(index, PARTITION_COUNT));
      new Thread(() -> consumeFeed(feed)).start();
    }
    for (int index = 0; index < SENDER_COUNT; index++) {
      new Thread(() -> sendCommits(client, rate / SENDER_COUNT, warmupSeconds * 0.75)).start();
    }
    Thread.sleep(1000L * warmupSeconds);
    DELAYS_MS.reset();
    COMMITTED.reset();
    FAILED.reset();
    Thread.sleep(1000L * seconds);
    System.out.printf(
        "committed %d/s, failed %d, delivered %d/s, delay p50 %d p99 %d max %d ms%n",
        COMMITTED.sum() / seconds,
        FAILED.sum(),
        DELAYS_MS.getTotalCount() / seconds,
        DELAYS_MS.getValueAtPercentile(50),
        DELAYS_MS.getValueAtPercentile(99),
        DELAYS_MS.getMaxValue());
    Runtime.getRuntime().halt(0);
  }

  /** A commit's delay ends once its whole batch is decoded. */
  private static void consumeFeed(Subscription feed) {
    while (true) {
      List<FeedCommit> commits = feed.poll(Duration.ofSeconds(1)).listCommits();
      long nowMs = System.currentTimeMillis();
      commits.forEach(commit -> DELAYS_MS.recordValue(Math.max(0, nowMs - commit.timestamp() / 1000)));
    }
  }

  private static void sendCommits(ProbeKvClient client, int rate, double rampSeconds) {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    long startNanos = System.nanoTime();
    for (long sentCount = 0; ; LockSupport.parkNanos(500_000)) {
      double elapsed = (System.nanoTime() - startNanos) / 1e9;
      double dueSeconds =
          elapsed < rampSeconds ? elapsed * elapsed / rampSeconds / 2 : elapsed - rampSeconds / 2;
      for (; sentCount < rate * dueSeconds; sentCount++) {
        String tag = "{customer:" + random.nextInt(100_000) + "}:";
        byte[] record = new byte[128];
        random.nextBytes(record);
        client
            .writeAsync(
                List.of(
                    new Write.Add(Key.of(tag + "balance"), -500, Write.NO_FLOOR),
                    new Write.Add(Key.of(tag + "merchant"), 490, Write.NO_FLOOR),
                    new Write.Add(Key.of(tag + "fee"), 10, Write.NO_FLOOR),
                    new Write.Put(Key.of(tag + "payment:" + Long.toHexString(random.nextLong())), record, 0)))
            .whenComplete((result, error) -> (error == null ? COMMITTED : FAILED).increment());
      }
    }
  }
}
