package io.probekv.server.warmup;

import java.util.concurrent.ExecutionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has the JVM compile the code of leaders and coordinators before a server in a busy cluster gets
 * leaderships. Interpreted, that code would stall a busy shard for about a second. See
 * journal/decisions/failure-at-peak.md.
 */
public final class WarmUp {
  private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);
  private static final int COMMIT_COUNT = 12_000;
  private static final long TIMEOUT_MS = 6000;

  private WarmUp() {}

  /**
   * Loads and links the classes that a node needs to start and commit. Otherwise its loop would do
   * that in turns of up to a second, in which no request's timeout fires. A new cluster has no
   * clients yet, and does not need it.
   */
  public static void loadNodeClasses() {
    runTask(() -> WarmUpCluster.runTransactions(/* commitCount= */ 1, TIMEOUT_MS));
  }

  /** Starts the warm-up on its own thread, which then runs {@code onFinished}. */
  public static void startThread(Runnable onFinished) {
    Thread thread =
        new Thread(
            () -> {
              runTask(WarmUp::runCluster);
              onFinished.run();
            },
            "warm-up");
    thread.setDaemon(true);
    thread.start();
  }

  private static void runCluster() throws ExecutionException, InterruptedException {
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
