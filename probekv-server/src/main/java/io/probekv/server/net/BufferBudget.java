package io.probekv.server.net;

import io.netty.channel.Channel;
import io.probekv.core.flow.Costs;
import io.probekv.core.flow.MemoryBudget;
import io.probekv.core.flow.MemoryCharge;
import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;
import java.util.Collections;
import java.util.Comparator;

/**
 * Charges the bytes that one loop's client connections buffer to the server's budget. Buffers that
 * would leave no room for small transactions are freed by closing the connection that has most.
 */
public final class BufferBudget {
  private final MemoryBudget memory;

  /** The loop's buffers may use this much, whatever else fills the budget. */
  private final long guaranteedBytes;

  private final Object2LongOpenHashMap<Channel> bytesByChannel = new Object2LongOpenHashMap<>();
  private final MemoryCharge charge;

  BufferBudget(MemoryBudget memory, int loopCount) {
    this.memory = memory;
    charge = new MemoryCharge(memory);
    guaranteedBytes = memory.getLimitBytes() / 8 / loopCount;
  }

  /**
   * Records that {@code channel} now buffers {@code byteCount} bytes. A closed channel must report
   * 0.
   */
  public void recordUsage(Channel channel, long byteCount) {
    charge.addBytes(
        byteCount
            - (byteCount == 0
                ? bytesByChannel.removeLong(channel)
                : bytesByChannel.put(channel, byteCount)));
    if (charge.getBytes() > guaranteedBytes && !memory.hasRoomFor(Costs.BULK_BYTES / 4)) {
      Channel largest =
          Collections.max(
              bytesByChannel.keySet(), Comparator.comparingLong(bytesByChannel::getLong));
      long largestBytes = bytesByChannel.removeLong(largest);
      charge.addBytes(-largestBytes);
      ChannelErrors.closeWithWarning(
          largest,
          "it buffers "
              + largestBytes
              + " bytes, and the server's memory budget is nearly used up");
    }
  }

  /**
   * Returns whether the buffers are well below the share at which large transactions are refused.
   */
  public boolean hasRoomForPage() {
    return charge.getBytes() < 2 * guaranteedBytes;
  }
}
