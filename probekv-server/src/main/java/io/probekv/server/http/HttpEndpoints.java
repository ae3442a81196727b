package io.probekv.server.http;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.handler.timeout.ReadTimeoutHandler;
import io.probekv.server.net.ChannelErrors;
import java.nio.charset.StandardCharsets;
import java.util.function.Supplier;

/**
 * Serves {@code /metrics}, {@code /health} and {@code /ready}. They are unauthenticated, so they
 * never contain keys.
 */
public final class HttpEndpoints extends SimpleChannelInboundHandler<HttpRequest> {
  private static final int IDLE_TIMEOUT_SECONDS = 30;
  private final Supplier<String> metricsSource;
  private final Supplier<String> unreadyReasonSource;
  private boolean hasResponded;

  private HttpEndpoints(Supplier<String> metricsSource, Supplier<String> unreadyReasonSource) {
    this.metricsSource = metricsSource;
    this.unreadyReasonSource = unreadyReasonSource;
  }

  /**
   * Serves one request on {@code channel}. {@code unreadyReasonSource} returns the empty string
   * when the server is ready.
   */
  public static void acceptChannel(
      Channel channel, Supplier<String> metricsSource, Supplier<String> unreadyReasonSource) {
    channel
        .pipeline()
        .addLast(
            new ReadTimeoutHandler(IDLE_TIMEOUT_SECONDS),
            new HttpServerCodec(),
            new HttpEndpoints(metricsSource, unreadyReasonSource));
    channel.config().setAutoRead(true);
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpRequest request) {
    if (!hasResponded) {
      hasResponded = true;
      context.writeAndFlush(answerRequest(request)).addListener(ChannelFutureListener.CLOSE);
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    ChannelErrors.closeAfterError(context.channel(), cause);
  }

  private FullHttpResponse answerRequest(HttpRequest request) {
    if (request.decoderResult().isFailure()) {
      return createResponse(HttpResponseStatus.BAD_REQUEST, "malformed request\n");
    }
    if (!request.method().equals(HttpMethod.GET) && !request.method().equals(HttpMethod.HEAD)) {
      return createResponse(HttpResponseStatus.METHOD_NOT_ALLOWED, "use GET\n");
    }
    return switch (new QueryStringDecoder(request.uri()).rawPath()) {
      case "/metrics" -> createResponse(HttpResponseStatus.OK, metricsSource.get());
      case "/health" -> createResponse(HttpResponseStatus.OK, "ok\n");
      case "/ready" -> {
        String reason = unreadyReasonSource.get();
        yield reason.isEmpty()
            ? createResponse(HttpResponseStatus.OK, "ready\n")
            : createResponse(HttpResponseStatus.SERVICE_UNAVAILABLE, reason + "\n");
      }
      default -> createResponse(HttpResponseStatus.NOT_FOUND, "use /metrics, /health or /ready\n");
    };
  }

  private static FullHttpResponse createResponse(HttpResponseStatus status, String body) {
    FullHttpResponse response =
        new DefaultFullHttpResponse(
            HttpVersion.HTTP_1_1,
            status,
            Unpooled.wrappedBuffer(body.getBytes(StandardCharsets.UTF_8)));
    response
        .headers()
        .set(HttpHeaderNames.CONTENT_TYPE, "text/plain; version=0.0.4; charset=utf-8")
        .set(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE)
        .setInt(HttpHeaderNames.CONTENT_LENGTH, response.content().readableBytes());
    return response;
  }
}
