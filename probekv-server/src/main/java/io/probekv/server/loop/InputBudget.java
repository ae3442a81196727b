package io.probekv.server.loop;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.ChannelConfig;
import io.netty.channel.RecvByteBufAllocator;
import io.netty.util.UncheckedBooleanSupplier;
import io.netty.util.concurrent.FastThreadLocal;

/**
 * Bounds what one turn reads from its sockets, so that timers and replication still run while the
 * input has a backlog. The sockets that have one get equal shares, and the rest stays in the
 * kernel, where TCP slows its senders.
 */
public final class InputBudget {
  /** About a tenth of a second of small requests. */
  static final int TURN_BYTES = 2 << 20;

  private static final int MIN_SHARE_BYTES = 1 << 10;
  private static final int MAX_READS_PER_TURN = 16;

  /** Set it on every channel before its first read. The channel may change its loop afterwards. */
  public static final RecvByteBufAllocator ALLOCATOR =
      new AdaptiveRecvByteBufAllocator() {
        @Override
        @SuppressWarnings("deprecation") // Netty's own signature has the deprecated type.
        public Handle newHandle() {
          return new LimitedHandle((ExtendedHandle) super.newHandle());
        }
      }.maxMessagesPerRead(MAX_READS_PER_TURN);

  /** Has no value on a thread that is not a {@link ServerLoop}. */
  private static final FastThreadLocal<InputBudget> CURRENT = new FastThreadLocal<>();

  private long turnReadBytes;
  private int backloggedSocketCount;
  private int previousBackloggedSocketCount;

  void bindToCurrentThread() {
    CURRENT.set(this);
  }

  void chargeBytes(long byteCount) {
    turnReadBytes += byteCount;
  }

  /** Returns whether the turn must not poll again, since every poll reads each socket's minimum. */
  boolean isSpent() {
    return turnReadBytes >= TURN_BYTES;
  }

  void endTurn() {
    previousBackloggedSocketCount = backloggedSocketCount;
    backloggedSocketCount = 0;
    turnReadBytes = 0;
  }

  private int getShareBytes() {
    int equalBytes = TURN_BYTES / Math.max(1, previousBackloggedSocketCount);
    return (int) Math.max(MIN_SHARE_BYTES, Math.min(equalBytes, TURN_BYTES - turnReadBytes));
  }

  /** Ends one socket's reads at its share. */
  private static final class LimitedHandle extends RecvByteBufAllocator.DelegatingHandle
      implements RecvByteBufAllocator.ExtendedHandle {
    private final RecvByteBufAllocator.ExtendedHandle adaptive;
    private int shareBytes;
    private int remainingBytes;
    private int readCount;

    LimitedHandle(RecvByteBufAllocator.ExtendedHandle adaptive) {
      super(adaptive);
      this.adaptive = adaptive;
    }

    @Override
    public void reset(ChannelConfig config) {
      super.reset(config);
      InputBudget budget = CURRENT.getIfExists();
      shareBytes = budget == null ? Integer.MAX_VALUE : budget.getShareBytes();
      remainingBytes = shareBytes;
      readCount = 0;
    }

    @Override
    public ByteBuf allocate(ByteBufAllocator allocator) {
      return allocator.ioBuffer(guess());
    }

    @Override
    public int guess() {
      return Math.min(super.guess(), Math.max(MIN_SHARE_BYTES, remainingBytes));
    }

    @Override
    public void lastBytesRead(int byteCount) {
      super.lastBytesRead(byteCount);
      remainingBytes -= Math.max(0, byteCount);
      readCount++;
    }

    @Override
    public boolean continueReading() {
      return remainingBytes > 0 && super.continueReading();
    }

    @Override
    public boolean continueReading(UncheckedBooleanSupplier mayHaveMoreData) {
      return remainingBytes > 0 && adaptive.continueReading(mayHaveMoreData);
    }

    @Override
    public void readComplete() {
      super.readComplete();
      InputBudget budget = CURRENT.getIfExists();
      if (budget != null) {
        budget.chargeBytes(shareBytes - remainingBytes);
        budget.backloggedSocketCount +=
            remainingBytes <= 0 || readCount >= MAX_READS_PER_TURN ? 1 : 0;
      }
    }
  }
}
