package io.probekv.server.security;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import javax.net.ssl.SSLParameters;
import org.jspecify.annotations.Nullable;

/** A TLS handshake between two contexts of this process, without a socket. */
final class TrialHandshake {
  private TrialHandshake() {}

  /**
   * Returns why {@code dialContext} cannot connect to {@code acceptContext} with a client
   * certificate, or null. The server's name is verified unless {@code host} is null.
   */
  static @Nullable String findFailure(
      SslContext dialContext, SslContext acceptContext, @Nullable String host) {
    SslHandler dialer = dialContext.newHandler(ByteBufAllocator.DEFAULT, host, -1);
    SSLParameters parameters = dialer.engine().getSSLParameters();
    parameters.setEndpointIdentificationAlgorithm(host == null ? "" : "HTTPS");
    dialer.engine().setSSLParameters(parameters);
    SslHandler acceptor = acceptContext.newHandler(ByteBufAllocator.DEFAULT);
    acceptor.engine().setNeedClientAuth(true);
    EmbeddedChannel client = new EmbeddedChannel(dialer);
    EmbeddedChannel server = new EmbeddedChannel(acceptor);
    try {
      exchangeRecords(client, server);
      return acceptor.handshakeFuture().isSuccess() ? null : "the handshake did not finish";
    } catch (DecoderException e) {
      return String.valueOf(getRootCause(e).getMessage());
    } finally {
      client.finishAndReleaseAll();
      server.finishAndReleaseAll();
    }
  }

  static void exchangeRecords(EmbeddedChannel client, EmbeddedChannel server) {
    while (!client.outboundMessages().isEmpty()) {
      transferRecords(client, server);
      transferRecords(server, client);
    }
  }

  private static void transferRecords(EmbeddedChannel sender, EmbeddedChannel receiver) {
    for (Object record = sender.readOutbound(); record != null; record = sender.readOutbound()) {
      receiver.writeInbound(record);
    }
  }

  private static Throwable getRootCause(Throwable error) {
    return error.getCause() == null ? error : getRootCause(error.getCause());
  }
}
