package io.probekv.server.resp;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.WriteBufferWaterMark;
import io.probekv.protocol.wire.MalformedMessageException;
import io.probekv.protocol.wire.WireWriter;
import io.probekv.server.loop.FatalErrors;
import io.probekv.server.net.ChannelErrors;
import io.probekv.server.net.LoopContext;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * The socket side of one RESP connection: one write per pipeline, and back pressure. Unsent replies
 * stop the commands, queued commands stop the reads, and all buffers count toward the loop's
 * budget.
 */
final class RespConnection extends SimpleChannelInboundHandler<ByteBuf> {
  private static final int MAX_QUEUED_BYTES = 1 << 20;
  private static final int INITIAL_OUTPUT_BYTES = 256;
  private static final int OUTPUT_CHUNK_BYTES = 16 << 10;

  /** Large, because stock clients write a whole pipeline before they read any reply. */
  private static final WriteBufferWaterMark UNSENT_BYTES =
      new WriteBufferWaterMark(4 << 20, 8 << 20);

  private static final long WRITE_TIMEOUT_MS = 10_000;

  /** The longest time that a reply waits for the later replies of its pipeline. */
  private static final long MAX_REPLY_DELAY_MS = 20;

  private final LoopContext context;
  private final Channel channel;
  private final RespParser parser = new RespParser();
  private final ConnectionCommands connectionCommands;
  private final SessionAccess session;
  private final CommandInterpreter interpreter;
  private WireWriter output = new WireWriter(INITIAL_OUTPUT_BYTES);
  private @Nullable RespValue protocolError;
  private long unsentBytes;
  private long sentBytes;

  /** Until this time, replies wait for the rest of their pipeline. */
  private long replyDeadlineMs;

  private boolean replyTimerScheduled;
  private boolean flushScheduled;
  private boolean writeTimerScheduled;
  private boolean closing;

  RespConnection(LoopContext context, GroupCommitter groupCommitter, Channel channel) {
    this.context = context;
    this.channel = channel;
    this.connectionCommands =
        new ConnectionCommands(
            context.getAuthenticator(), context.getLoop().getRandom().nextLong(1, 1L << 52));
    this.session = new SessionAccess(context, connectionCommands::getRole, this::processCommands);
    this.interpreter =
        new CommandInterpreter(session, groupCommitter, connectionCommands, this::writeReply);
    channel.config().setWriteBufferWaterMark(UNSENT_BYTES);
  }

  @Override
  protected void channelRead0(ChannelHandlerContext unused, ByteBuf input) {
    if (closing || protocolError != null) {
      return;
    }
    context.beginTurn();
    if (connectionCommands.getRole() == null) {
      connectionCommands.setRole(context.getAuthenticator().findRole(channel));
    }
    // A client that sends while commands are pending is not waiting for the end of one pipeline.
    replyDeadlineMs =
        interpreter.isIdle() ? context.getLoop().getMonotonicMs() + MAX_REPLY_DELAY_MS : 0;
    if (output.size() > 0) {
      scheduleFlush();
    }
    try {
      parser.parseInput(input, interpreter::enqueueCommand);
    } catch (MalformedMessageException e) {
      protocolError = new RespValue.SimpleError("ERR Protocol error: " + e.getMessage());
    }
    FatalErrors.runOrHalt(this::processCommands);
    recordBufferUsage();
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext unused) {
    if (channel.isWritable()) {
      context.getLoop().runAtTurnEnd(this::processCommands);
    } else {
      startWriteTimer();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext unused) {
    context.beginTurn();
    FatalErrors.runOrHalt(this::closeSession);
    recordBufferUsage();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext unused, Throwable cause) {
    ChannelErrors.closeAfterError(channel, cause);
  }

  private void processCommands() {
    while (!closing && channel.isWritable() && interpreter.canStartCommand()) {
      interpreter.startNextCommand();
    }
    if (closing) {
      return;
    }
    if (interpreter.hasQuit() || (protocolError != null && interpreter.isIdle())) {
      closeAfterReplies();
      return;
    }
    channel.config().setAutoRead(interpreter.getQueuedBytes() < MAX_QUEUED_BYTES);
  }

  private void closeSession() {
    closing = true;
    session.close();
    interpreter.close();
  }

  private void closeAfterReplies() {
    closeSession();
    if (protocolError != null) {
      writeReply(protocolError);
    }
    writeOutput();
    channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
    startWriteTimer();
  }

  private void writeReply(RespValue reply) {
    reply.writeTo(output, connectionCommands.isResp3());
    if (output.size() >= OUTPUT_CHUNK_BYTES) {
      writeOutput();
      recordBufferUsage();
    }
    scheduleFlush();
  }

  private void scheduleFlush() {
    if (!flushScheduled) {
      flushScheduled = true;
      context.runAtFlush(this::flushTurn);
    }
  }

  private void flushTurn() {
    flushScheduled = false;
    long remainingMs = replyDeadlineMs - context.getLoop().getMonotonicMs();
    if (remainingMs > 0 && unsentBytes == 0 && !interpreter.isIdle()) {
      startReplyTimer(remainingMs);
      return;
    }
    writeOutput();
    channel.flush();
    recordBufferUsage();
  }

  private void startReplyTimer(long delayMs) {
    if (!replyTimerScheduled) {
      replyTimerScheduled = true;
      context
          .getLoop()
          .schedule(
              delayMs,
              () -> {
                replyTimerScheduled = false;
                if (output.size() > 0 && !closing) {
                  scheduleFlush();
                }
              });
    }
  }

  private void writeOutput() {
    int size = output.size();
    if (size == 0) {
      return;
    }
    ByteBuf chunk = channel.alloc().ioBuffer(size).writeBytes(output.getBuffer(), 0, size);
    if (size >= OUTPUT_CHUNK_BYTES) {
      output = new WireWriter(INITIAL_OUTPUT_BYTES);
    } else {
      output.truncate(0);
    }
    unsentBytes += size;
    channel
        .write(chunk)
        .addListener(
            result -> {
              unsentBytes -= size;
              sentBytes += size;
              if (!result.isSuccess()) {
                ChannelErrors.closeAfterError(channel, result.cause());
              }
              recordBufferUsage();
            });
  }

  /** Closes the connection of a client that has stopped reading, which releases its locks. */
  private void startWriteTimer() {
    if (writeTimerScheduled) {
      return;
    }
    writeTimerScheduled = true;
    long sentBytesAtStart = sentBytes;
    context
        .getLoop()
        .schedule(
            WRITE_TIMEOUT_MS,
            () -> {
              writeTimerScheduled = false;
              if (unsentBytes > 0 && sentBytes == sentBytesAtStart) {
                ChannelErrors.closeAfterError(
                    channel,
                    new TimeoutException(
                        "the client read no reply for " + WRITE_TIMEOUT_MS + " ms"));
              } else if (unsentBytes > 0) {
                startWriteTimer();
              }
            });
  }

  private void recordBufferUsage() {
    context
        .getBufferBudget()
        .recordUsage(
            channel,
            channel.isActive()
                ? parser.getBufferedBytes() + interpreter.getBufferedBytes() + unsentBytes
                : 0);
  }
}
