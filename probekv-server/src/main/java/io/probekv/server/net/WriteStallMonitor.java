package io.probekv.server.net;

import io.netty.channel.Channel;
import io.netty.channel.WriteBufferWaterMark;
import io.probekv.server.loop.ServerLoop;

/**
 * Closes the connection of a client that reads nothing, which would otherwise keep its share of the
 * buffer budget indefinitely.
 */
final class WriteStallMonitor {
  private static final long WRITE_STALL_TIMEOUT_MS = 10_000;
  private static final long STALL_CHECK_MS = 500;

  private final ServerLoop loop;
  private final Channel channel;
  private final Runnable onCheck;
  private boolean isCheckScheduled;

  WriteStallMonitor(ServerLoop loop, Channel channel, Runnable onCheck) {
    this.loop = loop;
    this.channel = channel;
    this.onCheck = onCheck;
  }

  void scheduleCheck() {
    if (!isCheckScheduled && countUnsentBytes(channel) > 0) {
      isCheckScheduled = true;
      checkStall(0, 0);
    }
  }

  private void checkStall(long earlierUnsentBytes, long earlierStalledMs) {
    onCheck.run();
    long unsentBytes = countUnsentBytes(channel);
    long stalledMs =
        unsentBytes == earlierUnsentBytes && !channel.isWritable()
            ? earlierStalledMs + STALL_CHECK_MS
            : 0;
    if (unsentBytes == 0 || !channel.isActive()) {
      isCheckScheduled = false;
    } else if (stalledMs >= WRITE_STALL_TIMEOUT_MS) {
      ChannelErrors.closeWithWarning(channel, "it read no reply for " + stalledMs + " ms");
    } else {
      loop.schedule(STALL_CHECK_MS, () -> checkStall(unsentBytes, stalledMs));
    }
  }

  /** Returns the bytes that {@code channel} has yet to send, also below its water marks. */
  static long countUnsentBytes(Channel channel) {
    WriteBufferWaterMark marks = channel.config().getWriteBufferWaterMark();
    return channel.isWritable()
        ? marks.high() + 1 - channel.bytesBeforeUnwritable()
        : marks.low() - 1 + channel.bytesBeforeWritable();
  }
}
