package io.probekv.server.resp;

import io.micrometer.core.instrument.Timer;
import io.probekv.core.runtime.LatencyTimers;
import io.probekv.core.runtime.Loop;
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

  void recordReply(ReplySlot slot) {
    if (slot.job instanceof Job.Immediate) {
      return;
    }
    long durationMicros = loop.getMonotonicMicros() - slot.arrivedAtMicros;
    commandTimer.record(durationMicros, TimeUnit.MICROSECONDS);
    // Only the first slot of a batch has its executor. The coordinator times a transaction with a
    // token.
    if ((slot.job instanceof Job.Execute || slot.executor != null)
        && !(slot.reply instanceof RespValue.SimpleError)) {
      transactionTimer.record(durationMicros, TimeUnit.MICROSECONDS);
    }
  }
}
