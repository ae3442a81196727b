package io.probekv.server.net;

import io.probekv.server.loop.ServerLoop;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * Decides when one connection writes its next packet.
 *
 * <p>A connection keeps the gap of the server's {@code PacketPacer} between its packets, and what
 * is due within the gap shares one. The first packet of an idle connection does not wait.
 */
final class FlushScheduler {
  /** Setting and serving a timer costs about as much as waiting this long saves. */
  private static final long MIN_DELAY_MICROS = 200;

  private static final long NOT_DUE = Long.MAX_VALUE;

  private final ServerLoop loop;
  private final Runnable flush;
  private final Runnable flushTask = this::runFlushIfDue;
  private final Runnable urgentFlushTask = this::runUrgentFlush;
  private final Runnable timerTask = this::flushAtTurnEnd;
  private @Nullable Future<?> timer;
  private long dueMicros = NOT_DUE;
  private long lastFlushMicros;
  private boolean isUrgentFlushQueued;

  FlushScheduler(ServerLoop loop, Runnable flush) {
    this.loop = loop;
    this.flush = flush;
  }

  /** Interrupts the turn to flush, unless the pacer has no packet left that may end the gap. */
  void flushUrgently() {
    if (isUrgentFlushQueued) {
      return;
    }
    long gapMicros = getRemainingGapMicros();
    if (gapMicros < MIN_DELAY_MICROS || loop.getPacketPacer().tryAcquireUrgentPacket()) {
      queueUrgentFlush();
    } else {
      flushWithin(gapMicros);
    }
  }

  private void queueUrgentFlush() {
    if (!isUrgentFlushQueued) {
      isUrgentFlushQueued = true;
      loop.runAtUrgentFlush(urgentFlushTask);
    }
  }

  void flushAtTurnEnd() {
    if (loop.isUrgent()) {
      queueUrgentFlush();
    } else if (dueMicros != 0) {
      dueMicros = 0;
      cancelTimer();
      loop.runAtFlush(flushTask);
    }
  }

  /** Flushes once the gap after the previous packet has passed. */
  void flushAfterGap() {
    if (loop.isUrgent()) {
      flushUrgently();
    } else if (dueMicros != 0) {
      flushWithin(getRemainingGapMicros());
    }
  }

  private long getRemainingGapMicros() {
    return lastFlushMicros + loop.getPacketPacer().getGapMicros() - loop.getMonotonicMicros();
  }

  /** Flushes with the next packet, or else after {@code delayMicros}. */
  void flushWithin(long delayMicros) {
    if (delayMicros < MIN_DELAY_MICROS) {
      flushAtTurnEnd();
    } else if (loop.getMonotonicMicros() + delayMicros + MIN_DELAY_MICROS < dueMicros) {
      dueMicros = loop.getMonotonicMicros() + delayMicros;
      cancelTimer();
      timer = loop.scheduleNanos(delayMicros * 1000, timerTask);
    }
  }

  private void cancelTimer() {
    if (timer != null) {
      timer.cancel(false);
      timer = null;
    }
  }

  private void runUrgentFlush() {
    isUrgentFlushQueued = false;
    cancelTimer();
    runFlush();
  }

  /** An urgent flush may have sent everything. */
  private void runFlushIfDue() {
    if (dueMicros == 0) {
      runFlush();
    }
  }

  private void runFlush() {
    dueMicros = NOT_DUE;
    lastFlushMicros = loop.getMonotonicMicros();
    loop.getPacketPacer().countPacket();
    flush.run();
  }
}
