package io.probekv.server.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslHandler;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import org.junit.jupiter.api.Test;

final class ChannelErrorsTest {
  @Test
  void descriptionOfPlainTextOnATlsPortOmitsTheInput() throws Exception {
    SSLEngine engine = SSLContext.getDefault().createSSLEngine();
    engine.setUseClientMode(false);
    EmbeddedChannel channel = new EmbeddedChannel(new SslHandler(engine));
    byte[] input = "AUTH ann secret\r\n".getBytes(StandardCharsets.UTF_8);
    Throwable error = catchThrowable(() -> channel.writeInbound(Unpooled.wrappedBuffer(input)));

    assertThat(ChannelErrors.describeError(error))
        .contains("TLS")
        .doesNotContain("secret", HexFormat.of().formatHex(input));
  }
}
