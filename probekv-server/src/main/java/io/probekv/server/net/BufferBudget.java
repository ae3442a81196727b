package io.probekv.server.net;

import io.netty.channel.Channel;
import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;
import java.util.Collections;
import java.util.Comparator;

/**
 * Bounds the bytes that all client connections of one loop buffer, by closing the one that buffers
 * most.
 */
public final class BufferBudget {
  private final long limitBytes;
  private final Object2LongOpenHashMap<Channel> bytesByChannel = new Object2LongOpenHashMap<>();
  private long totalBytes;

  BufferBudget(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  /**
   * Records that {@code channel} now buffers {@code byteCount} bytes. A closed channel must report
   * 0.
   */
  public void recordUsage(Channel channel, long byteCount) {
    totalBytes +=
        byteCount
            - (byteCount == 0
                ? bytesByChannel.removeLong(channel)
                : bytesByChannel.put(channel, byteCount));
    if (totalBytes > limitBytes) {
      Channel largest =
          Collections.max(
              bytesByChannel.keySet(), Comparator.comparingLong(bytesByChannel::getLong));
      totalBytes -= bytesByChannel.removeLong(largest);
      ChannelErrors.closeWithWarning(
          largest,
          "it has the largest buffers, and the loop's clients exceed " + limitBytes + " bytes");
    }
  }
}
