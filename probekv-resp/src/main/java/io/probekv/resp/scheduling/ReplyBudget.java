package io.probekv.resp.scheduling;

import io.probekv.core.runtime.Loop;
import java.util.Comparator;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * Paces the bulk reads of one loop's connections by the bytes of their replies, so that they take a
 * small share of the loops and peer links whatever their number. It is a token bucket: a read pays
 * its expected size in advance, smallest first, and settles the difference afterwards. So that none
 * starves, the oldest request goes first once it is overdue, with up to half of the rate.
 */
final class ReplyBudget {
  static final long CAPACITY_BYTES = 2 << 20;

  /** 100 MB/s. See journal/decisions/resp-large-reads.md. */
  private static final long REFILL_BYTES_PER_MS = 100_000;

  private static final long OVERDUE_MS = 100;

  private record Request(
      long sizeBytes, long rankBytes, long sequence, long requestedAtMs, Runnable onGrant) {}

  private final Loop loop;
  private final NavigableSet<Request> requests =
      new TreeSet<>(
          Comparator.comparingLong(Request::rankBytes).thenComparingLong(Request::sequence));
  private final NavigableSet<Request> requestsByAge =
      new TreeSet<>(Comparator.comparingLong(Request::sequence));

  /** The bytes to grant by rank before the next overdue request. */
  private long rankedShareBytes;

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
   * The request with the least {@code rankBytes} goes first.
   */
  void requestBytes(long sizeBytes, long rankBytes, Runnable onGrant) {
    Request request =
        new Request(sizeBytes, rankBytes, requestCount++, loop.getMonotonicMs(), onGrant);
    requests.add(request);
    requestsByAge.add(request);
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
    while (!requests.isEmpty()) {
      boolean isOverdue =
          rankedShareBytes <= 0 && nowMs - requestsByAge.first().requestedAtMs() >= OVERDUE_MS;
      Request request = (isOverdue ? requestsByAge : requests).first();
      if (request.sizeBytes() > balanceBytes) {
        break;
      }
      requests.remove(request);
      requestsByAge.remove(request);
      rankedShareBytes =
          isOverdue ? request.sizeBytes() : Math.max(0, rankedShareBytes - request.sizeBytes());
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
