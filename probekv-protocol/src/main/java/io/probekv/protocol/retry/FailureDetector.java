package io.probekv.protocol.retry;

/**
 * Learns the longest silences of one peer, and suspects it after a much longer one. Servers and
 * clients use the same rule. See journal/decisions/failure-detector.md.
 *
 * <p>It suspects nothing until the peer has sent steadily for two windows, because the pauses of an
 * idle process do not predict those of a busy one. The caller's fixed timeouts then apply. It
 * counts ticks instead of reading a clock, so that a local pause causes no suspicion.
 */
public final class FailureDetector {
  public static final long NO_TIMEOUT = Long.MAX_VALUE;

  private static final int LEARNING_WINDOW_COUNT = 2;
  private static final int INPUT_GAP_FACTOR = 2;

  /** Above this multiple of the minimum, the detector is disabled. */
  private static final int MAX_TIMEOUT_FACTOR = 3;

  /** A suspected silence below this multiple of the minimum was a pause, and not an outage. */
  private static final int MAX_PAUSE_FACTOR = 8;

  private static final int FALSE_SUSPICION_WINDOW_COUNT = 60;

  /**
   * The constants of a detector.
   *
   * @param minTimeoutMs the timeout of a peer without any silence or round trip
   * @param windowMs a silence counts in its own window and in the next
   * @param minInputTickCount the ticks of a window that need input for the peer to count as steady
   */
  public record Settings(long tickMs, long minTimeoutMs, long windowMs, int minInputTickCount) {}

  private final Settings settings;
  private boolean hasInput;
  private long inputGapMs;
  private long timeoutMs = NO_TIMEOUT;
  private boolean isSuspected;
  private long windowAgeMs;
  private int inputTickCount;
  private int steadyWindowCount;
  private int disabledWindowCount;
  private long longestGapMs;
  private long previousLongestGapMs;

  public FailureDetector(Settings settings) {
    this.settings = settings;
  }

  /** Records input that has ended a gap of {@code endedGapMs}, which includes local pauses. */
  public void recordInput(long endedGapMs) {
    if (isSuspected && inputGapMs < MAX_PAUSE_FACTOR * settings.minTimeoutMs) {
      disabledWindowCount = FALSE_SUSPICION_WINDOW_COUNT;
    }
    isSuspected = false;
    hasInput = true;
    inputGapMs = 0;
    longestGapMs = Math.max(longestGapMs, endedGapMs);
  }

  /**
   * Advances by one tick.
   *
   * @param expectsInput whether the peer's silence counts in this tick
   * @param timeoutExtensionMs how much the round trip and congestion add to the timeout
   */
  public void tick(boolean expectsInput, long timeoutExtensionMs) {
    if (hasInput) {
      hasInput = false;
      inputTickCount++;
    } else if (expectsInput) {
      inputGapMs += settings.tickMs;
    }
    windowAgeMs += settings.tickMs;
    if (windowAgeMs >= settings.windowMs) {
      startWindow();
    }
    timeoutMs = computeTimeoutMs(timeoutExtensionMs);
    isSuspected |= inputGapMs >= timeoutMs;
  }

  private void startWindow() {
    steadyWindowCount =
        inputTickCount < settings.minInputTickCount
            ? 0
            : Math.min(LEARNING_WINDOW_COUNT, steadyWindowCount + 1);
    disabledWindowCount = Math.max(0, disabledWindowCount - 1);
    previousLongestGapMs = longestGapMs;
    longestGapMs = 0;
    inputTickCount = 0;
    windowAgeMs = 0;
  }

  private long computeTimeoutMs(long timeoutExtensionMs) {
    long learnedMs =
        settings.minTimeoutMs
            + INPUT_GAP_FACTOR * Math.max(longestGapMs, previousLongestGapMs)
            + timeoutExtensionMs;
    boolean isDisabled =
        steadyWindowCount < LEARNING_WINDOW_COUNT
            || disabledWindowCount > 0
            || learnedMs > MAX_TIMEOUT_FACTOR * settings.minTimeoutMs;
    return isDisabled ? NO_TIMEOUT : learnedMs;
  }

  /** Takes another party's suspicion, which needs only the minimum timeout as confirmation. */
  public void recordSuspicion() {
    isSuspected |= inputGapMs >= settings.minTimeoutMs && disabledWindowCount == 0;
  }

  /**
   * Returns the timeout as of the last tick, or {@link #NO_TIMEOUT} while the detector is disabled.
   */
  public long getTimeoutMs() {
    return timeoutMs;
  }

  /** Returns the duration of the whole ticks without input. */
  public long getInputGapMs() {
    return inputGapMs;
  }

  /** Returns whether the caller must ask the peer for a reply, which may have nothing to send. */
  public boolean needsProbe() {
    return isSuspected || inputGapMs >= timeoutMs / 3;
  }

  /** Returns whether a silence has reached the timeout, and no input has followed. */
  public boolean isSuspected() {
    return isSuspected;
  }
}
