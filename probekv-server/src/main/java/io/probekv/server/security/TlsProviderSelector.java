package io.probekv.server.security;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.ssl.SslClientHelloHandler;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.Future;
import io.probekv.transport.CommonKeys;
import java.nio.charset.StandardCharsets;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads a connection's ClientHello, and replaces itself with the TLS handler for that client. */
final class TlsProviderSelector extends SslClientHelloHandler<Boolean> {
  private static final int MAX_HELLO_BYTES = 32 << 10;

  private final Function<Boolean, SslHandler> handlerFactory;

  /** {@code handlerFactory} takes whether the client has announced {@link CommonKeys}. */
  TlsProviderSelector(Function<Boolean, SslHandler> handlerFactory) {
    super(MAX_HELLO_BYTES);
    this.handlerFactory = handlerFactory;
  }

  @Override
  protected Future<Boolean> lookup(ChannelHandlerContext context, @Nullable ByteBuf hello) {
    return context
        .executor()
        .newSucceededFuture(
            hello != null
                && hello.toString(StandardCharsets.ISO_8859_1).contains(CommonKeys.ALPN_NAME));
  }

  @Override
  protected void onLookupComplete(ChannelHandlerContext context, Future<Boolean> hasCommonKeys) {
    context.pipeline().replace(this, null, handlerFactory.apply(hasCommonKeys.getNow()));
  }
}
