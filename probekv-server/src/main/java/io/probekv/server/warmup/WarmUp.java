package io.probekv.server.warmup;

import io.probekv.core.node.Node;
import io.probekv.core.runtime.Loop;
import io.probekv.core.shard.Shard;
import io.probekv.core.shard.ShardHost;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has the JVM compile the code of leaders and coordinators before a server in a busy cluster gets
 * leaderships. Interpreted, that code would stall a busy shard for about a second. See
 * journal/decisions/failure-at-peak.md.
 */
public final class WarmUp {
  private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);
  private static final long CHECK_INTERVAL_MS = 500;
  private static final int CHECK_COUNT = 20;

  /**
   * A loop that applies fewer commits between two checks could also lead them without compiled
   * code.
   */
  private static final int MIN_COMMITS_PER_CHECK = 1000;

  private static final int COMMIT_COUNT = 12_000;

  /**
   * The log is replayed first. With the timeout, this ends before placement assigns leaderships.
   */
  private static final long START_DELAY_MS = 3000;

  private static final long TIMEOUT_MS = 6000;

  private final AtomicBoolean isDecided = new AtomicBoolean();

  /**
   * Loads and links the classes that a node needs to start and commit. Otherwise its loop would do
   * that in turns of up to a second, in which no request's timeout fires. Call it before listening.
   */
  public static void loadNodeClasses() {
    runTask(() -> WarmUpCluster.runTransactions(/* commitCount= */ 1, TIMEOUT_MS));
  }

  /**
   * Starts the warm-up, once a server, if {@code node} becomes busy within 10 s and before it leads
   * a shard. Runs on {@code loop}.
   */
  public void watchNode(Loop loop, Node node) {
    scheduleCheck(loop, node.getShardHost(), CHECK_COUNT);
  }

  private void scheduleCheck(Loop loop, ShardHost host, int remainingCheckCount) {
    if (remainingCheckCount == 0) {
      return;
    }
    long previousCount = countCommits(host);
    loop.schedule(
        CHECK_INTERVAL_MS,
        () -> {
          if (countCommits(host) - previousCount < MIN_COMMITS_PER_CHECK) {
            scheduleCheck(loop, host, remainingCheckCount - 1);
          } else if (!isDecided.getAndSet(true)
              && host.getShards().stream().noneMatch(Shard::isLeader)) {
            Thread thread = new Thread(() -> runTask(WarmUp::runCluster), "warm-up");
            thread.setDaemon(true);
            thread.start();
          }
        });
  }

  private static long countCommits(ShardHost host) {
    return host.getShards().stream().mapToLong(shard -> shard.getStats().commitCount()).sum();
  }

  private static void runCluster() throws ExecutionException, InterruptedException {
    Thread.sleep(START_DELAY_MS);
    LOG.info("Warming up on three in-memory nodes");
    boolean isComplete = WarmUpCluster.runTransactions(COMMIT_COUNT, TIMEOUT_MS);
    LOG.info(
        "The warm-up {}",
        isComplete ? "is complete" : "reached its timeout of " + TIMEOUT_MS + " ms");
  }

  private interface Task {
    void run() throws ExecutionException, InterruptedException;
  }

  private static void runTask(Task task) {
    try {
      task.run();
    } catch (ExecutionException | RuntimeException e) {
      LOG.warn("The warm-up failed; the server continues without it", e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
