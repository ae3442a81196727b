package io.probekv.server.resp.scheduling;

import io.probekv.core.runtime.Loop;
import java.util.Comparator;
import java.util.PriorityQueue;

/**
 * Paces the bulk reads of one loop's connections by the bytes of their replies, so that they take a
 * small share of the loops and peer links whatever their number. It is a token bucket: a read pays
 * its expected size in advance, smallest first, and settles the difference afterwards.
 */
final class ReplyBudget {
  static final long CAPACITY_BYTES = 2 << 20;

  /** 100 MB/s. See journal/resp-large-reads.md. */
  private static final long REFILL_BYTES_PER_MS = 100_000;

  private record Request(long sizeBytes, long sequence, Runnable onGrant) {}

  private final Loop loop;
  private final PriorityQueue<Request> requests =
      new PriorityQueue<>(
          Comparator.comparingLong(Request::sizeBytes).thenComparingLong(Request::sequence));
  private long balanceBytes = CAPACITY_BYTES;
  private long refilledAtMs;
  private long requestCount;
  private long underestimateCount;
  private boolean grantsScheduled;
  private boolean timerScheduled;

  ReplyBudget(Loop loop) {
    this.loop = loop;
  }

  /**
   * Takes {@code sizeBytes}, at most the capacity, and then runs {@code onGrant}, in a later task.
   */
  void requestBytes(long sizeBytes, Runnable onGrant) {
    requests.add(new Request(sizeBytes, requestCount++, onGrant));
    scheduleGrants();
  }

  /** Returns unused bytes, or takes more if {@code sizeBytes} is negative. */
  void refundBytes(long sizeBytes) {
    balanceBytes += sizeBytes;
    scheduleGrants();
  }

  /** Records that values were far larger than expected, which voids all connections' estimates. */
  void recordUnderestimate() {
    underestimateCount++;
  }

  long getUnderestimateCount() {
    return underestimateCount;
  }

  private void scheduleGrants() {
    if (!grantsScheduled && !requests.isEmpty()) {
      grantsScheduled = true;
      loop.runAtTurnEnd(this::grantRequests);
    }
  }

  private void grantRequests() {
    long nowMs = loop.getMonotonicMs();
    balanceBytes =
        Math.min(CAPACITY_BYTES, balanceBytes + (nowMs - refilledAtMs) * REFILL_BYTES_PER_MS);
    refilledAtMs = nowMs;
    while (!requests.isEmpty() && requests.element().sizeBytes() <= balanceBytes) {
      Request request = requests.remove();
      balanceBytes -= request.sizeBytes();
      request.onGrant().run();
    }
    grantsScheduled = false;
    if (!requests.isEmpty() && !timerScheduled) {
      timerScheduled = true;
      loop.schedule(
          1,
          () -> {
            timerScheduled = false;
            scheduleGrants();
          });
    }
  }
}
