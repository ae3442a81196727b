package io.probekv.server.resp;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.WriteBufferWaterMark;
import io.probekv.protocol.wire.MalformedMessageException;
import io.probekv.resp.CommandInterpreter;
import io.probekv.resp.codec.RespCommand;
import io.probekv.resp.codec.RespParser;
import io.probekv.resp.codec.RespValue;
import io.probekv.resp.command.ConnectionCommands;
import io.probekv.resp.dating.InputBacklog;
import io.probekv.resp.scheduling.JobScheduler;
import io.probekv.resp.scheduling.RespService;
import io.probekv.server.loop.FatalErrors;
import io.probekv.server.net.ChannelErrors;
import io.probekv.server.net.LoopContext;
import io.probekv.transport.Addresses;
import java.util.ArrayDeque;
import java.util.concurrent.TimeoutException;

/**
 * The socket side of one RESP connection: one write per turn, and back pressure. Unsent replies
 * stop the commands, queued commands stop the reads, and all buffers count toward the loop's
 * budget.
 */
final class RespConnection extends SimpleChannelInboundHandler<ByteBuf>
    implements JobScheduler.Output {
  /** Bounds the input that a connection holds once it has stopped parsing. */
  private static final int MAX_READ_BYTES = 16 << 10;

  /** Large, because stock clients write a whole pipeline before they read any reply. */
  private static final WriteBufferWaterMark UNSENT_BYTES =
      new WriteBufferWaterMark(4 << 20, 8 << 20);

  /** The kernel would otherwise take 4 MiB of replies, which no budget counts. */
  private static final int SEND_BUFFER_BYTES = 256 << 10;

  private static final long MAX_READ_AHEAD_BYTES = 8 << 20;
  private static final long WRITE_TIMEOUT_MS = 10_000;

  private record InputTimes(long earliestArrivalMs, long readMs) {}

  private final LoopContext context;
  private final Channel channel;
  private final RespParser parser;
  private final ConnectionAuthentication authentication;
  private final ConnectionCommands connectionCommands;
  private final ReplyWriter writer;
  private final JobScheduler scheduler;
  private final CommandInterpreter interpreter;

  /** The input that was read from the socket, and that the scheduler has had no room for. */
  private final ArrayDeque<ByteBuf> unparsedInput = new ArrayDeque<>(2);

  /** One element for each buffer of {@link #unparsedInput}. */
  private final ArrayDeque<InputTimes> inputTimes = new ArrayDeque<>(2);

  private final InputBacklog inputBacklog;

  /** The earliest time at which the input of the latest read of the socket may have arrived. */
  private long lastReadArrivalMs;

  private long unparsedBytes;
  private boolean parseScheduled;
  private long replyCount;
  private boolean flushScheduled;
  private boolean writeTimerScheduled;
  private boolean inputEnded;

  RespConnection(LoopContext context, RespService service, Channel channel) {
    this.context = context;
    this.channel = channel;
    inputBacklog = new InputBacklog(service.getAutocommitContext()::getPauseUnreadMs);
    long connectionId = context.getLoop().getRandom().nextLong(1, 1L << 52);
    this.connectionCommands =
        new ConnectionCommands(
            context.getAuthenticator(),
            connectionId,
            Addresses.formatAddress(channel.remoteAddress()));
    this.authentication =
        new ConnectionAuthentication(context.getAuthenticator(), channel, connectionCommands);
    this.parser = new RespParser(authentication::isAuthenticated);
    this.writer = new ReplyWriter(channel, this::handleChunkSent);
    this.scheduler = new JobScheduler(service, connectionId, this);
    this.interpreter = new CommandInterpreter(connectionCommands, service.getAgeClock(), scheduler);
    channel.config().setWriteBufferWaterMark(UNSENT_BYTES);
    channel.config().setOption(ChannelOption.SO_SNDBUF, SEND_BUFFER_BYTES);
    channel
        .config()
        .setRecvByteBufAllocator(new AdaptiveRecvByteBufAllocator(64, 2048, MAX_READ_BYTES));
    // The budget counts a closed connection's bytes as free, but channelInactive comes only after
    // all other sockets have been read.
    channel.closeFuture().addListener(closed -> dropBuffers());
  }

  @Override
  protected void channelRead0(ChannelHandlerContext unused, ByteBuf input) {
    if (inputEnded) {
      return;
    }
    authentication.checkCertificate();
    unparsedInput.add(input.retain());
    unparsedBytes += input.capacity();
    inputTimes.add(new InputTimes(lastReadArrivalMs, context.getLoop().getMonotonicMs()));
    parseInput();
  }

  @Override
  public void handlerAdded(ChannelHandlerContext unused) {
    // It precedes TLS, whose decrypted buffers do not show whether the socket has more input.
    channel
        .pipeline()
        .addFirst(
            new ChannelInboundHandlerAdapter() {
              @Override
              public void channelRead(ChannelHandlerContext handlerContext, Object input) {
                recordSocketRead((ByteBuf) input);
                handlerContext.fireChannelRead(input);
              }
            });
  }

  private void recordSocketRead(ByteBuf input) {
    // The commands run before the poll ends.
    context.getLoop().refreshClocks();
    context.getLoop().recordRead(input.readableBytes());
    long nowMs = context.getLoop().getMonotonicMs();
    lastReadArrivalMs = nowMs - inputBacklog.getUnreadMs(nowMs);
    inputBacklog.recordInput(nowMs, input.readableBytes(), !channel.config().isAutoRead());
    inputBacklog.recordRead(nowMs, !input.isWritable());
  }

  /** Records that the socket was not read for the last {@code delayMs}. */
  void recordReadDelay(long delayMs) {
    inputBacklog.recordReadDelay(context.getLoop().getMonotonicMs(), delayMs);
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext unused) {
    if (channel.isWritable()) {
      context.getLoop().runAtTurnEnd(scheduler::advance);
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext unused) {
    context.beginTurn();
    FatalErrors.runOrHalt(scheduler::close);
    recordBufferUsage();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext unused, Throwable cause) {
    ChannelErrors.closeAfterError(channel, cause);
  }

  @Override
  public boolean isWritable() {
    return channel.isWritable();
  }

  @Override
  public boolean hasUnreadInput() {
    return !unparsedInput.isEmpty();
  }

  @Override
  public long getUnsentBytes() {
    return writer.getUnsentBytes();
  }

  @Override
  public void onAdvanced() {
    if (inputEnded && scheduler.isIdle()) {
      scheduler.close();
      writer.writeOutput();
      // A close inside the flush could not send the closing alert of TLS.
      channel
          .writeAndFlush(Unpooled.EMPTY_BUFFER)
          .addListener(
              sent -> context.getLoop().execute(() -> ChannelErrors.closeChannel(channel)));
      startWriteTimer();
    } else {
      boolean isReading = unparsedInput.isEmpty() || mayReadAhead();
      inputBacklog.recordInput(context.getLoop().getMonotonicMs(), 0, !isReading);
      channel.config().setAutoRead(isReading);
      if (!unparsedInput.isEmpty() && scheduler.acceptsCommands()) {
        scheduleParse();
      }
    }
    recordBufferUsage();
  }

  @Override
  public void writeReply(RespValue reply, boolean resp3) {
    writer.writeReply(reply, resp3);
    replyCount++;
    authentication.recordReply();
    scheduleFlush();
  }

  @Override
  public long getInputAgeMs() {
    return inputTimes.isEmpty()
        ? 0
        : context.getLoop().getMonotonicMs() - inputTimes.element().earliestArrivalMs();
  }

  @Override
  public long getUnparsedMs() {
    return inputTimes.isEmpty()
        ? 0
        : context.getLoop().getMonotonicMs() - inputTimes.element().readMs();
  }

  /** Only a read tells when input arrived. What stays in the socket must count as old. */
  private boolean mayReadAhead() {
    return scheduler.hasDatedCommands()
        && unparsedBytes < MAX_READ_AHEAD_BYTES
        && context.getBufferBudget().hasRoomForPage();
  }

  private void parseInput() {
    try {
      while (!unparsedInput.isEmpty()) {
        parser.parseInput(unparsedInput.element(), scheduler::acceptsCommands, this::submitCommand);
        if (unparsedInput.element().isReadable()) {
          break;
        }
        releaseFirstInput();
      }
      inputEnded |= interpreter.hasQuit();
    } catch (MalformedMessageException e) {
      inputEnded = true;
      interpreter.submitProtocolError(String.valueOf(e.getMessage()));
    }
    if (inputEnded) {
      dropInput();
    }
    FatalErrors.runOrHalt(scheduler::advance);
  }

  private void scheduleParse() {
    if (!parseScheduled) {
      parseScheduled = true;
      // As in a read, an unexpected exception closes only this connection.
      context
          .getLoop()
          .runAtTurnEnd(
              () -> {
                parseScheduled = false;
                try {
                  parseInput();
                } catch (RuntimeException e) {
                  ChannelErrors.closeAfterError(channel, e);
                }
              });
    }
  }

  private void releaseFirstInput() {
    ByteBuf input = unparsedInput.remove();
    inputTimes.remove();
    unparsedBytes -= input.capacity();
    input.release();
  }

  private void dropInput() {
    inputEnded = true;
    while (!unparsedInput.isEmpty()) {
      releaseFirstInput();
    }
    parser.dropCommand();
  }

  private void dropBuffers() {
    dropInput();
    interpreter.dropCommands();
  }

  private void submitCommand(RespCommand command) {
    context.getLoop().recordKeyWork(command.arguments().size());
    interpreter.submitCommand(command);
    authentication.recordCommand();
  }

  private void scheduleFlush() {
    if (!flushScheduled) {
      flushScheduled = true;
      context.runAtFlush(this::flushTurn);
    }
  }

  private void flushTurn() {
    flushScheduled = false;
    writer.flushReplies();
    if (writer.getBufferedBytes() > 0) {
      startWriteTimer();
    }
  }

  private void handleChunkSent() {
    if (writer.getUnsentBytes() == 0 && !scheduler.isIdle()) {
      context.getLoop().runAtTurnEnd(scheduler::advance);
    }
    recordBufferUsage();
  }

  /** Counts the replies written and the slices sent. */
  private long getProgressCount() {
    return replyCount + writer.getSentSliceCount();
  }

  /** Closes the connection of a client that has stopped reading, which releases its locks. */
  private void startWriteTimer() {
    if (writeTimerScheduled) {
      return;
    }
    writeTimerScheduled = true;
    long progressCountAtStart = getProgressCount();
    context
        .getLoop()
        .schedule(
            WRITE_TIMEOUT_MS,
            () -> {
              writeTimerScheduled = false;
              boolean isWaiting = inputEnded || !channel.isWritable() || !scheduler.isIdle();
              if (writer.getUnsentBytes() > 0
                  && isWaiting
                  && getProgressCount() == progressCountAtStart) {
                ChannelErrors.closeAfterError(
                    channel,
                    new TimeoutException(
                        "the client read no reply for " + WRITE_TIMEOUT_MS + " ms"));
              } else if (writer.getBufferedBytes() > 0) {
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
                ? unparsedBytes
                    + parser.getBufferedBytes()
                    + interpreter.getBufferedBytes()
                    + writer.getBufferedBytes()
                : 0);
  }
}
