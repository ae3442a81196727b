package io.probekv.bench.resp;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.redis.ArrayHeaderRedisMessage;
import io.netty.handler.codec.redis.ErrorRedisMessage;
import io.netty.handler.codec.redis.FullBulkStringRedisMessage;
import io.netty.handler.codec.redis.IntegerRedisMessage;
import io.netty.handler.codec.redis.RedisMessage;
import io.probekv.bench.driver.TargetErrors;
import io.probekv.client.ProbeKvException;
import io.probekv.client.internal.Conversions;
import io.probekv.protocol.Decimals;
import io.probekv.protocol.ErrorCode;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Sends commands, with one write for all those of a turn of the event loop. Thread-safe. */
final class RespConnection extends SimpleChannelInboundHandler<RedisMessage> {
  private static final int CRLF = '\r' << 8 | '\n';

  private final Channel channel;
  private final ArrayDeque<Pipeline> pending = new ArrayDeque<>();
  private @Nullable ByteBuf output;

  /** The replies to commands that were sent together. */
  private static final class Pipeline {
    final List<byte @Nullable []> values = new ArrayList<>(3);
    final CompletableFuture<List<byte @Nullable []>> result = new CompletableFuture<>();
    final ErrorCode disconnectCode;
    long remainingMessages;
    @Nullable String firstError;

    Pipeline(int commandCount, ErrorCode disconnectCode) {
      this.remainingMessages = commandCount;
      this.disconnectCode = disconnectCode;
    }
  }

  RespConnection(Channel channel) {
    this.channel = channel;
  }

  CompletableFuture<List<byte @Nullable []>> sendCommand(
      RespCommand command, ErrorCode disconnectCode) {
    return sendPipeline(List.of(command), disconnectCode);
  }

  CompletableFuture<RespRoutes> fetchRoutes() {
    return sendCommand(new RespCommand("SLOTS"), ErrorCode.UNAVAILABLE).thenApply(RespRoutes::new);
  }

  /**
   * Returns the bulk and integer replies in order. Fails with the first error reply, or with {@code
   * disconnectCode} if the connection closes.
   */
  CompletableFuture<List<byte @Nullable []>> sendPipeline(
      List<RespCommand> commands, ErrorCode disconnectCode) {
    Pipeline pipeline = new Pipeline(commands.size(), disconnectCode);
    if (channel.eventLoop().inEventLoop()) {
      writeCommands(commands, pipeline);
    } else {
      channel.eventLoop().execute(() -> writeCommands(commands, pipeline));
    }
    return pipeline.result;
  }

  private void writeCommands(List<RespCommand> commands, Pipeline pipeline) {
    pending.add(pipeline);
    if (!channel.isActive()) {
      failPending();
      return;
    }
    if (output == null) {
      ByteBuf buffer = channel.alloc().ioBuffer(1024);
      output = buffer;
      channel
          .eventLoop()
          .execute(
              () -> {
                output = null;
                var unused = channel.writeAndFlush(buffer, channel.voidPromise());
              });
    }
    for (RespCommand command : commands) {
      writeHeader(output, '*', command.getWords().size());
      for (byte[] word : command.getWords()) {
        writeHeader(output, '$', word.length);
        output.writeBytes(word).writeShort(CRLF);
      }
    }
  }

  private static void writeHeader(ByteBuf buffer, char marker, int length) {
    buffer.writeByte(marker);
    if (length < 10) {
      buffer.writeByte('0' + length);
    } else {
      buffer.writeBytes(Decimals.formatLong(length));
    }
    buffer.writeShort(CRLF);
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, RedisMessage reply) {
    Pipeline pipeline = pending.getFirst();
    if (reply instanceof ArrayHeaderRedisMessage array && !array.isNull()) {
      pipeline.remainingMessages += array.length();
    } else if (reply instanceof FullBulkStringRedisMessage bulk) {
      pipeline.values.add(bulk.isNull() ? null : ByteBufUtil.getBytes(bulk.content()));
    } else if (reply instanceof IntegerRedisMessage integer) {
      pipeline.values.add(Decimals.formatLong(integer.value()));
    } else if (reply instanceof ErrorRedisMessage error && pipeline.firstError == null) {
      pipeline.firstError = error.content();
    }
    if (--pipeline.remainingMessages > 0) {
      return;
    }
    pending.removeFirst();
    String error = pipeline.firstError;
    if (error == null) {
      pipeline.result.complete(pipeline.values);
    } else {
      pipeline.result.completeExceptionally(
          TargetErrors.wrapError(Conversions.toException(TargetErrors.parseRespError(error))));
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    failPending();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
    var unused = context.close();
  }

  private void failPending() {
    for (Pipeline pipeline = pending.poll(); pipeline != null; pipeline = pending.poll()) {
      pipeline.result.completeExceptionally(
          new ProbeKvException(
              pipeline.disconnectCode,
              "the RESP connection to " + channel.remoteAddress() + " closed"));
    }
  }
}
