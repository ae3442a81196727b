package io.probekv.core.txn;

import io.micrometer.core.instrument.Counter;
import io.probekv.core.runtime.Loop;
import io.probekv.core.runtime.OverloadDetector;
import io.probekv.core.runtime.ShardRouter;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Flow control for hot counters: limits one coordinator's unanswered prepares that add to the same
 * key.
 *
 * <p>A window holds a few prepares, and grows only while they are answered within a target latency.
 * The counter's shard therefore has a bounded backlog, however many coordinators there are. The
 * excess waits here, before any of its prepares is sent, so it leaves no shard in doubt. See
 * journal/counter-windows.md.
 */
final class CounterWindows {
  /** Divided among all coordinators, it gives the size of a window whose votes are slow. */
  private static final int MIN_CLUSTER_SIZE = 2048;

  private static final int MIN_SIZE = 3;

  /** The target latency is twice the median of all votes, and at least this. */
  private static final double MIN_TARGET_LATENCY_MS = 40;

  private static final double MEDIAN_STEP_FACTOR = 1.02;
  private static final long OVERLOAD_WAIT_MS = 100;
  private static final long MAX_BURST_MS = 3000;
  private static final long OVERLOAD_HOLD_MS = 1000;

  /** A longer gap between votes is a failover or a long lock wait, whose backlog is a new burst. */
  private static final long STALL_MS = 500;

  private final Loop loop;
  private final ShardRouter router;
  private final Counter delayCounter;
  private final Map<Key, Window> windowsByKey = new HashMap<>();
  private double targetLatencyMs = MIN_TARGET_LATENCY_MS;

  CounterWindows(Loop loop, ShardRouter router) {
    this.loop = loop;
    this.router = router;
    delayCounter = loop.getMeters().counter("probekv.transactions.counter.delays");
  }

  /**
   * Queues {@code commit} if the window of {@code key} is full, and returns that window or null.
   */
  @Nullable Window enqueueIfFull(Key key, WriteCommit commit) {
    Window window = windowsByKey.get(key);
    if (window == null || (window.isQueueEmpty() && window.hasFreeSlot())) {
      return null;
    }
    delayCounter.increment();
    window.getQueue().sinceMsByCommit().put(commit, loop.getMonotonicMs());
    return window;
  }

  Window acquireSlot(Key key) {
    Window window = windowsByKey.computeIfAbsent(key, Window::new);
    window.usedSlotCount++;
    return window;
  }

  void recordVoteLatency(long latencyMs) {
    targetLatencyMs =
        latencyMs > targetLatencyMs / 2
            ? targetLatencyMs * MEDIAN_STEP_FACTOR
            : Math.max(MIN_TARGET_LATENCY_MS, targetLatencyMs / MEDIAN_STEP_FACTOR);
  }

  private record CommitQueue(Map<WriteCommit, Long> sinceMsByCommit, OverloadDetector overload) {}

  /** It exists while it has a used slot. */
  final class Window {
    private final Key key;
    private @Nullable CommitQueue queue;
    private int usedSlotCount;
    private int extraSlotCount;
    private long lastVoteMs;

    private Window(Key key) {
      this.key = key;
    }

    Key getKey() {
      return key;
    }

    boolean isStalled() {
      return loop.getMonotonicMs() - lastVoteMs >= STALL_MS;
    }

    void addSlot() {
      extraSlotCount++;
    }

    private long getWaitMs(WriteCommit commit) {
      return loop.getMonotonicMs()
          - Objects.requireNonNull(getQueue().sinceMsByCommit().get(commit));
    }

    void removeFromQueue(WriteCommit commit) {
      getQueue().sinceMsByCommit().remove(commit);
    }

    void recordVote(long latencyMs) {
      if (latencyMs > targetLatencyMs) {
        extraSlotCount = Math.max(0, extraSlotCount - 1);
      } else if (!hasFreeSlot()) {
        addSlot();
      }
      if (queue != null) {
        refuseLastingBacklog(queue.overload());
      }
      lastVoteMs = loop.getMonotonicMs();
    }

    private void refuseLastingBacklog(OverloadDetector overload) {
      long nowMs = loop.getMonotonicMs();
      if (isStalled()) {
        overload.recordWait(0, nowMs);
      }
      while (!isQueueEmpty() && overload.recordWait(getWaitMs(getFirstCommit()), nowMs)) {
        overload.recordRefusal(nowMs);
        getFirstCommit()
            .transaction
            .abort(
                ErrorCode.OVERLOADED,
                "the shard of " + key + " cannot keep up with the adds to that key");
      }
    }

    void releaseSlot() {
      usedSlotCount--;
      while (!isQueueEmpty() && hasFreeSlot()) {
        getFirstCommit().onSlotFree();
      }
      if (usedSlotCount == 0) {
        windowsByKey.remove(key, this);
      }
    }

    private boolean hasFreeSlot() {
      int coordinatorCount = router.getClusterMap().servers().size() * loop.getLoopCount();
      return usedSlotCount
          < Math.max(MIN_SIZE, MIN_CLUSTER_SIZE / coordinatorCount) + extraSlotCount;
    }

    private boolean isQueueEmpty() {
      return queue == null || queue.sinceMsByCommit().isEmpty();
    }

    private WriteCommit getFirstCommit() {
      return getQueue().sinceMsByCommit().keySet().iterator().next();
    }

    private CommitQueue getQueue() {
      if (queue == null) {
        queue =
            new CommitQueue(
                new LinkedHashMap<>(),
                new OverloadDetector(
                    OVERLOAD_WAIT_MS, MAX_BURST_MS, OVERLOAD_HOLD_MS, loop.getMonotonicMs()));
      }
      return queue;
    }
  }
}
