package io.probekv.server.net;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/** Follows the frame decoder, and reports each read that continues a slowly arriving frame. */
final class SlowFrameDetector extends ChannelInboundHandlerAdapter {
  private static final long MIN_DURATION_MS = 50;

  private final LongSupplier clockMs;
  private final LongConsumer onSlowRead;
  private long frameStartMs = Long.MAX_VALUE;
  private boolean hasCompletedFrame;

  SlowFrameDetector(LongSupplier clockMs, LongConsumer onSlowRead) {
    this.clockMs = clockMs;
    this.onSlowRead = onSlowRead;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object frame) {
    hasCompletedFrame = true;
    context.fireChannelRead(frame);
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    long nowMs = clockMs.getAsLong();
    frameStartMs = hasCompletedFrame ? Long.MAX_VALUE : Math.min(frameStartMs, nowMs);
    hasCompletedFrame = false;
    if (nowMs - frameStartMs >= MIN_DURATION_MS) {
      onSlowRead.accept(nowMs);
    }
    context.fireChannelReadComplete();
  }
}
