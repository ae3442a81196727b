package io.probekv.server.resp.scheduling;

import io.probekv.protocol.peer.TokenMessage;
import io.probekv.server.resp.codec.RespValue;
import io.probekv.server.resp.command.DataCommand;
import io.probekv.server.resp.command.Job;

/**
 * The duration of one loop's fastest recent commit. On slow links a command with one of the {@link
 * SuspectKeys} takes over 50 ms without any lock wait, so that alone must not abort it.
 */
final class CommitLatency {
  /** The fastest commit takes one round trip, and a command without a lock wait up to this many. */
  private static final int MAX_ROUND_TRIPS = 6;

  /** The minimum rises by 1 ms in this time, so that it follows a slower network. */
  private static final long DECAY_PERIOD_MS = 1_000;

  private boolean hasSample;
  private long minDurationMs;
  private long sampledAtMs;

  /**
   * Records that {@code entry} got its reply at {@code nowMs}, after running for {@code
   * durationMs}.
   */
  void recordReply(JobEntry entry, long durationMs, long nowMs) {
    if (entry.reply instanceof RespValue.SimpleError || !isWrite(entry.job)) {
      return;
    }
    long decayMs = (nowMs - sampledAtMs) / DECAY_PERIOD_MS;
    if (!hasSample || decayMs > 0 || durationMs < minDurationMs) {
      minDurationMs = hasSample ? Math.min(durationMs, minDurationMs + decayMs) : durationMs;
      sampledAtMs = nowMs;
      hasSample = true;
    }
  }

  /** Returns how long a command with a suspect key runs before it counts as a lock waiter. */
  long getSuspectThresholdMs() {
    return Math.max(StallMonitor.MAX_SUSPECT_DELAY_MS, MAX_ROUND_TRIPS * minDurationMs);
  }

  private static boolean isWrite(Job job) {
    return job instanceof Job.Execute
        || (job instanceof Job.Plain plain && plain.command().access() != DataCommand.Access.READ)
        || (job instanceof Job.Step step
            && step.step() instanceof TokenMessage.Commit commit
            && !commit.operations().isEmpty());
  }
}
