package io.probekv.transport;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.handler.ssl.SslHandler;
import javax.net.ssl.SSLEngine;

/** TLS for a channel that must complete its writes, and close, like a plain one. */
public final class TlsHandler extends SslHandler {
  private static final int MAX_RECORD_BYTES = 16 << 10;

  /** Exceeds the padding that the JDK's engine counts toward a record's limit. */
  private static final int PADDING_BYTES = 64;

  public TlsHandler(SSLEngine engine) {
    super(engine);
    // If the engine consumes only a part of a buffer, Netty requeues the rest with its promise.
    // The writes of one flush would then complete only with the last, and out of order.
    handshakeFuture()
        .addListener(
            result ->
                setWrapDataSize(
                    Math.min(MAX_RECORD_BYTES, engine.getSession().getApplicationBufferSize())
                        - PADDING_BYTES));
  }

  /**
   * Sends the closing alert only if the socket accepts it at once. The superclass waits 3 s for
   * that, during which the channel keeps its buffers and still reads.
   */
  @Override
  public void close(ChannelHandlerContext context, ChannelPromise promise) throws Exception {
    super.close(context, promise);
    if (context.channel().isOpen()) {
      var unused = context.close();
    }
  }
}
