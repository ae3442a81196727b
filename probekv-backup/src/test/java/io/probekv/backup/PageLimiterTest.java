package io.probekv.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class PageLimiterTest {
  private long nowMs;
  private boolean isBusy;
  private final PageLimiter limiter = new PageLimiter(4, () -> isBusy, () -> nowMs);

  @Test
  void limitGrowsWhileTheServerIsIdleAndHalvesDownToOneWhileItIsBusy() throws Exception {
    assertThat(runIntervals(4)).containsExactly(2, 3, 4, 4);
    isBusy = true;
    assertThat(runIntervals(3)).containsExactly(2, 1, 1);
  }

  @Test
  void pageBeyondTheLimitWaitsUntilItIsInterrupted() throws Exception {
    limiter.acquirePermit();
    Thread.currentThread().interrupt();

    assertThatThrownBy(limiter::acquirePermit).isInstanceOf(InterruptedIOException.class);
    assertThat(Thread.interrupted()).isTrue();
  }

  /** Returns the limit after each interval. */
  private List<Integer> runIntervals(int count) throws InterruptedIOException {
    List<Integer> limits = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      limiter.acquirePermit();
      nowMs += PageLimiter.ADJUSTMENT_INTERVAL_MS;
      limiter.releasePermit();
      limits.add(limiter.getLimit());
    }
    return limits;
  }
}
