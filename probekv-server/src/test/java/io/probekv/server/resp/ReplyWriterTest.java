package io.probekv.server.resp;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.embedded.EmbeddedChannel;
import io.probekv.resp.codec.RespValue;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import org.junit.jupiter.api.Test;

final class ReplyWriterTest {
  private record PendingWrite(ByteBuf buffer, ChannelPromise promise) {}

  private final ArrayDeque<PendingWrite> pendingWrites = new ArrayDeque<>();
  private final StringBuilder receivedText = new StringBuilder();
  private final EmbeddedChannel channel =
      new EmbeddedChannel(
          new ChannelOutboundHandlerAdapter() {
            @Override
            public void write(
                ChannelHandlerContext context, Object message, ChannelPromise promise) {
              pendingWrites.add(new PendingWrite((ByteBuf) message, promise));
            }
          });
  private final ReplyWriter writer = new ReplyWriter(channel, () -> {});

  @Test
  void unreadSmallRepliesShareChargedBuffersAndAllArrive() {
    for (int i = 0; i < 10_000; i++) {
      writer.writeReply(RespValue.OK, false);
      writer.flushReplies();
    }
    long capacityBytes = pendingWrites.stream().mapToLong(write -> write.buffer().capacity()).sum();
    assertThat(writer.getBufferedBytes()).isBetween(capacityBytes, 110_000L);
    completeAllWrites();

    assertThat(receivedText.toString()).isEqualTo("+OK\r\n".repeat(10_000));
    assertThat(writer.getBufferedBytes()).isZero();
  }

  @Test
  void partOfALargeReplyCountsAsProgress() {
    String value = "0123456789".repeat(100_000);
    writer.writeReply(RespValue.encodeText(value), false);
    completeWrite();
    assertThat(receivedText.length()).isLessThanOrEqualTo(32 << 10);
    assertThat(writer.getSentSliceCount()).isEqualTo(1);
    assertThat(writer.getBufferedBytes()).isGreaterThan(value.length());
    completeAllWrites();

    assertThat(receivedText.toString()).isEqualTo("$1000000\r\n" + value + "\r\n");
  }

  private void completeAllWrites() {
    while (!pendingWrites.isEmpty()) {
      completeWrite();
    }
  }

  private void completeWrite() {
    PendingWrite write = pendingWrites.remove();
    receivedText.append(write.buffer().toString(StandardCharsets.UTF_8));
    write.buffer().release();
    write.promise().trySuccess();
    channel.runPendingTasks();
  }
}
