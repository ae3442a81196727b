package io.probekv.core.runtime;

/**
 * Decides when a loop sends a long-turn notice to its peers. A turn that handles tens of thousands
 * of keys can outlast their election timeouts, above all in code that is not compiled yet.
 */
public final class LongTurnMonitor {
  /** For this long after a notice, its receiver does not count the sender's silence. */
  public static final long NOTICE_TTL_MS = 1000;

  private static final int MIN_KEY_COUNT = 20_000;

  /** This many suffice in a turn that has already lasted for one interval. */
  private static final int MIN_SLOW_KEY_COUNT = 1_000;

  /** Reading the clock costs as much as a lock, so it is repeated only after this many. */
  private static final int CHECK_INTERVAL_KEY_COUNT = 100;

  private static final long NOTICE_INTERVAL_MICROS = 100_000;
  private final Loop loop;
  private final Runnable sendNotice;
  private long turnKeyCount;
  private long nextCheckKeyCount = MIN_SLOW_KEY_COUNT;
  private long nextNoticeMicros;

  /** {@code sendNotice} must write to the network at once, not at the end of the turn. */
  public LongTurnMonitor(Loop loop, Runnable sendNotice) {
    this.loop = loop;
    this.sendNotice = sendNotice;
  }

  /** See {@link Loop#recordKeyWork}. */
  public void recordKeyWork(int keyCount) {
    turnKeyCount += keyCount;
    if (turnKeyCount >= nextCheckKeyCount) {
      nextCheckKeyCount = turnKeyCount + CHECK_INTERVAL_KEY_COUNT;
      sendNoticeIfDue();
    }
  }

  private void sendNoticeIfDue() {
    boolean isLongTurn =
        turnKeyCount >= MIN_KEY_COUNT
            || loop.readMonotonicMicros() - loop.getTurnStartMicros() >= NOTICE_INTERVAL_MICROS;
    if (isLongTurn && loop.readMonotonicMicros() >= nextNoticeMicros) {
      nextNoticeMicros = loop.readMonotonicMicros() + NOTICE_INTERVAL_MICROS;
      sendNotice.run();
    }
  }

  public void endTurn() {
    turnKeyCount = 0;
    nextCheckKeyCount = MIN_SLOW_KEY_COUNT;
  }
}
