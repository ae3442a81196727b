package io.probekv.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.AbstractByteBufAllocator;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.embedded.EmbeddedChannel;
import io.probekv.protocol.Limits;
import io.probekv.protocol.wire.WireReader;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class FramingTest {
  @ParameterizedTest
  @ValueSource(ints = {3, 1500, 65_536, 100_000, 4 << 20})
  void framesOfAnySizeSurviveAnySplitOfTheStream(int readBytes) {
    List<byte[]> messages =
        IntStream.of(1, 65_533, 0, 131_065, 131_066, 1 << 20, 7)
            .mapToObj(FramingTest::createMessage)
            .toList();
    ByteBuf stream = encodeFrames(messages);
    EmbeddedChannel receiver = new EmbeddedChannel(new FrameDecoder(Limits.MAX_FRAME_BYTES));
    while (stream.isReadable()) {
      receiver.writeInbound(stream.readRetainedSlice(Math.min(readBytes, stream.readableBytes())));
    }
    for (byte[] message : messages) {
      WireReader frame = receiver.readInbound();
      assertThat(frame.readBytes()).isEqualTo(message);
      assertThat(frame.hasRemaining()).isFalse();
    }
    assertThat(receiver.finish()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 1500, 4 << 20})
  void reusedBufferHoldsEachFrameUntilItsHandlerReturns(int readBytes) {
    List<byte[]> messages =
        IntStream.of(900, 1, 131_069, 131_070, 0, 7).mapToObj(FramingTest::createMessage).toList();
    ByteBuf stream = encodeFrames(messages);
    List<byte[]> received = new ArrayList<>();
    FrameDecoder decoder = new FrameDecoder(Limits.MAX_FRAME_BYTES);
    decoder.reuseBuffer();
    EmbeddedChannel receiver =
        new EmbeddedChannel(
            decoder,
            new SimpleChannelInboundHandler<WireReader>() {
              @Override
              protected void channelRead0(ChannelHandlerContext context, WireReader frame) {
                received.add(frame.readBytes());
                assertThat(frame.hasRemaining()).isFalse();
              }
            });
    while (stream.isReadable()) {
      receiver.writeInbound(stream.readRetainedSlice(Math.min(readBytes, stream.readableBytes())));
    }
    assertThat(received).containsExactlyElementsOf(messages);
  }

  @Test
  void failedAllocationWithinAFrameClosesTheConnection() {
    EmbeddedChannel sender = new EmbeddedChannel();
    sender
        .config()
        .setAllocator(
            new AbstractByteBufAllocator(true) {
              private int bufferCount;

              @Override
              protected ByteBuf newHeapBuffer(int capacity, int maxCapacity) {
                if (++bufferCount > 1) {
                  throw new IllegalStateException("no memory for buffer " + bufferCount);
                }
                return Unpooled.buffer(capacity);
              }

              @Override
              protected ByteBuf newDirectBuffer(int capacity, int maxCapacity) {
                return newHeapBuffer(capacity, maxCapacity);
              }

              @Override
              public boolean isDirectBufferPooled() {
                return false;
              }
            });
    FrameWriter writer = new FrameWriter(sender);
    writer.beginMessage().writeBytes(createMessage(1 << 20));
    assertThatThrownBy(writer::flush).hasMessage("no memory for buffer 2");
    assertThat(sender.isOpen()).isFalse();
  }

  private static byte[] createMessage(int byteCount) {
    byte[] message = new byte[byteCount];
    new SplittableRandom(byteCount).nextBytes(message);
    return message;
  }

  private static ByteBuf encodeFrames(List<byte[]> messages) {
    EmbeddedChannel sender = new EmbeddedChannel();
    FrameWriter writer = new FrameWriter(sender);
    for (byte[] message : messages) {
      writer.beginMessage().writeBytes(message);
      writer.flush();
    }
    ByteBuf stream = Unpooled.buffer();
    for (ByteBuf buffer = sender.readOutbound(); buffer != null; buffer = sender.readOutbound()) {
      stream.writeBytes(buffer);
      buffer.release();
    }
    return stream;
  }
}
