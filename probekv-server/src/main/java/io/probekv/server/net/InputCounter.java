package io.probekv.server.net;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.function.IntConsumer;

/** Reports the size of each read before the frame decoder buffers it. */
final class InputCounter extends ChannelInboundHandlerAdapter {
  private IntConsumer listener = byteCount -> {};

  void setListener(IntConsumer listener) {
    this.listener = listener;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object bytes) {
    listener.accept(((ByteBuf) bytes).readableBytes());
    context.fireChannelRead(bytes);
  }
}
