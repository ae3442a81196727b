package io.probekv.bench.resp;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.redis.ArrayHeaderRedisMessage;
import io.netty.handler.codec.redis.ErrorRedisMessage;
import io.netty.handler.codec.redis.FullBulkStringRedisMessage;
import io.netty.handler.codec.redis.RedisMessage;
import io.probekv.bench.driver.TargetErrors;
import io.probekv.client.ProbeKvException;
import io.probekv.protocol.Decimals;
import io.probekv.protocol.ErrorCode;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Sends pipelines of commands. Only the channel's event loop may call it. */
final class RespConnection extends SimpleChannelInboundHandler<RedisMessage> {
  private static final int CRLF = '\r' << 8 | '\n';
  private final Channel channel;
  private final ArrayDeque<Pipeline> pending = new ArrayDeque<>();
  private @Nullable ByteBuf output;

  /** Commands that are sent in one write. */
  static final class Pipeline {
    private final List<byte[][]> commands = new ArrayList<>();
    private final List<byte @Nullable []> values = new ArrayList<>(2);
    private final CompletableFuture<List<byte @Nullable []>> result = new CompletableFuture<>();
    private ErrorCode disconnectCode = ErrorCode.UNAVAILABLE;
    private long remainingMessages;
    private @Nullable String firstError;

    Pipeline addCommand(byte[]... arguments) {
      commands.add(arguments);
      remainingMessages++;
      return this;
    }

    /** Returns the bulk replies in order, or the first error. */
    CompletableFuture<List<byte @Nullable []>> getResult() {
      return result;
    }
  }

  RespConnection(Channel channel) {
    this.channel = channel;
  }

  static byte[] encodeWord(String word) {
    return word.getBytes(StandardCharsets.US_ASCII);
  }

  /** Buffers {@code pipeline}, which fails with {@code disconnectCode} if the connection closes. */
  void writePipeline(Pipeline pipeline, ErrorCode disconnectCode) {
    pipeline.disconnectCode = disconnectCode;
    pending.add(pipeline);
    if (!channel.isActive()) {
      failPending();
      return;
    }
    if (output == null) {
      output = channel.alloc().ioBuffer(1024);
    }
    for (byte[][] command : pipeline.commands) {
      output.writeByte('*').writeBytes(Decimals.formatLong(command.length)).writeShort(CRLF);
      for (byte[] argument : command) {
        output
            .writeByte('$')
            .writeBytes(Decimals.formatLong(argument.length))
            .writeShort(CRLF)
            .writeBytes(argument)
            .writeShort(CRLF);
      }
    }
  }

  void flushOutput() {
    ByteBuf buffer = output;
    output = null;
    if (buffer != null) {
      var unused = channel.writeAndFlush(buffer, channel.voidPromise());
    }
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, RedisMessage reply) {
    Pipeline pipeline = pending.getFirst();
    if (reply instanceof ArrayHeaderRedisMessage array && !array.isNull()) {
      pipeline.remainingMessages += array.length();
    } else if (reply instanceof FullBulkStringRedisMessage bulk) {
      pipeline.values.add(bulk.isNull() ? null : ByteBufUtil.getBytes(bulk.content()));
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
      ErrorCode code = TargetErrors.parseRespCode(error);
      pipeline.result.completeExceptionally(new ProbeKvException(code, error));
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
