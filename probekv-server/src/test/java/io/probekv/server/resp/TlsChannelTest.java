package io.probekv.server.resp;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.ReferenceCountUtil;
import io.probekv.resp.codec.RespValue;
import io.probekv.server.security.Authenticator;
import io.probekv.server.security.CredentialDirectory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The socket side of RESP connections with real TLS engines. */
final class TlsChannelTest {
  private static final String HOST = "db1";

  private final ArrayDeque<ChannelPromise> unsentRecords = new ArrayDeque<>();
  private Authenticator authenticator;

  @BeforeEach
  void createCredentials(@TempDir Path root) throws IOException {
    Path directory = CredentialDirectory.create(root, List.of(HOST)).getServerDirectory();
    authenticator = Authenticator.loadFrom(directory, HOST, new SimpleMeterRegistry());
  }

  @Test
  void closeDoesNotWaitForUnreadReplies() {
    EmbeddedChannel server = connectWithFullSocket();
    writeLargeReply(new ReplyWriter(server, () -> {}));

    var unused = server.close();

    assertThat(server.isOpen()).isFalse();
  }

  @Test
  void partOfALargeReplyCountsAsProgressAndItsEndIsReported() {
    EmbeddedChannel server = connectWithFullSocket();
    List<Long> reportedUnsentBytes = new ArrayList<>();
    ReplyWriter[] writer = new ReplyWriter[1];
    writer[0] = new ReplyWriter(server, () -> reportedUnsentBytes.add(writer[0].getUnsentBytes()));
    writeLargeReply(writer[0]);

    for (int index = 0; index < 8; index++) {
      unsentRecords.remove().trySuccess();
    }
    assertThat(writer[0].getSentSliceCount()).isPositive();
    while (!unsentRecords.isEmpty()) {
      unsentRecords.remove().trySuccess();
    }

    assertThat(reportedUnsentBytes).endsWith(0L);
  }

  @Test
  void handshakesRunInSeparateBatchesOldestFirstAndReportTheirDelay() {
    EmbeddedChannel loopChannel = new EmbeddedChannel();
    loopChannel.freezeTime();
    HandshakePacer pacer = new HandshakePacer(loopChannel.eventLoop());
    EmbeddedChannel older = createServer();
    EmbeddedChannel newer = createServer();
    List<Long> readDelaysMs = new ArrayList<>();
    pacer.addConnection(older.pipeline(), delayMs -> {});
    pacer.addConnection(newer.pipeline(), readDelaysMs::add);
    transferRecords(createClient(), newer);
    transferRecords(createClient(), older);

    loopChannel.runScheduledPendingTasks();
    assertThat(older.outboundMessages()).isNotEmpty();
    assertThat(newer.outboundMessages()).isEmpty();
    assertThat(newer.config().isAutoRead()).isFalse();

    loopChannel.advanceTimeBy(300, TimeUnit.MILLISECONDS);
    loopChannel.runScheduledPendingTasks();
    assertThat(newer.outboundMessages()).isNotEmpty();
    assertThat(newer.config().isAutoRead()).isTrue();
    assertThat(readDelaysMs).containsExactly(300L);
  }

  private static void writeLargeReply(ReplyWriter writer) {
    writer.writeReply(RespValue.encodeText("x".repeat(1 << 20)), false);
    writer.flushReplies();
  }

  /** Returns a server channel whose further records stay in {@link #unsentRecords}. */
  private EmbeddedChannel connectWithFullSocket() {
    EmbeddedChannel server = createServer();
    EmbeddedChannel client = createClient();
    while (!client.outboundMessages().isEmpty()) {
      transferRecords(client, server);
      transferRecords(server, client);
    }
    assertThat(server.pipeline().get(SslHandler.class).handshakeFuture().isSuccess()).isTrue();
    server
        .pipeline()
        .addFirst(
            new ChannelOutboundHandlerAdapter() {
              @Override
              public void write(
                  ChannelHandlerContext context, Object message, ChannelPromise promise) {
                ReferenceCountUtil.release(message);
                unsentRecords.add(promise);
              }
            });
    return server;
  }

  private EmbeddedChannel createServer() {
    EmbeddedChannel server = new EmbeddedChannel();
    authenticator.secureChannel(server, false);
    return server;
  }

  private EmbeddedChannel createClient() {
    EmbeddedChannel client = new EmbeddedChannel();
    client.pipeline().addFirst(authenticator.getDialContext().newHandler(client.alloc(), HOST, 0));
    return client;
  }

  private static void transferRecords(EmbeddedChannel sender, EmbeddedChannel receiver) {
    while (!sender.outboundMessages().isEmpty()) {
      receiver.writeInbound(sender.<Object>readOutbound());
    }
  }
}
