package io.probekv.resp.scheduling;

import io.micrometer.core.instrument.Timer;
import io.probekv.core.runtime.LatencyTimers;
import io.probekv.core.runtime.Loop;
import io.probekv.resp.codec.RespValue;
import io.probekv.resp.command.Job;
import java.util.concurrent.TimeUnit;

/**
 * Times commands from their arrival to their reply. A coordinator would miss the waits behind
 * earlier commands of the connection, and the failed attempts.
 */
final class CommandMetrics {
  private final Loop loop;
  private final Timer commandTimer;
  private final Timer transactionTimer;

  CommandMetrics(Loop loop) {
    this.loop = loop;
    commandTimer = LatencyTimers.getCommandTimer(loop.getMeters());
    transactionTimer = LatencyTimers.getTransactionTimer(loop.getMeters());
  }

  void recordReply(JobEntry entry) {
    if (entry.job instanceof Job.Immediate || entry.job instanceof Job.ReadFeed) {
      return;
    }
    long durationMicros = loop.getMonotonicMicros() - entry.arrivedAtMicros;
    commandTimer.record(durationMicros, TimeUnit.MICROSECONDS);
    // Only the first entry of a batch has its executor. The coordinator times a transaction with a
    // token.
    if ((entry.job instanceof Job.Execute || entry.executor != null)
        && !(entry.reply instanceof RespValue.SimpleError)) {
      transactionTimer.record(durationMicros, TimeUnit.MICROSECONDS);
    }
  }
}
