package io.probekv.server.net;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.WriteBufferWaterMark;
import io.probekv.core.auth.AccessGuard;
import io.probekv.core.auth.AuditEvents;
import io.probekv.core.auth.Grant;
import io.probekv.core.auth.ReplyFilter;
import io.probekv.core.txn.ClientSession;
import io.probekv.core.txn.Coordinator;
import io.probekv.core.txn.lifecycle.ClientOrigin;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Printable;
import io.probekv.protocol.client.ClusterReply;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.Request;
import io.probekv.protocol.client.TxnReply;
import io.probekv.protocol.client.TxnRequest;
import io.probekv.protocol.wire.Handshake;
import io.probekv.protocol.wire.MalformedMessageException;
import io.probekv.protocol.wire.WireReader;
import io.probekv.protocol.wire.WireWriter;
import io.probekv.server.loop.FatalErrors;
import io.probekv.server.loop.ServerLoop;
import io.probekv.server.net.RequestQueue.DecodedRequest;
import io.probekv.transport.Addresses;
import io.probekv.transport.FrameWriter;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves one authenticated client of the binary protocol.
 *
 * <p>It stops reading while the client does not read its replies, and closing it rolls back its
 * open transactions.
 */
final class ClientConnection extends ChannelInboundHandlerAdapter {
  private static final Logger LOG = LoggerFactory.getLogger(ClientConnection.class);
  private static final int MAX_LOGGED_LENGTH = 200;
  private static final int MAX_REQUESTS_PER_TURN = 2048;
  private static final int MAX_INPUT_BYTES_PER_TURN = 256 << 10;
  private static final int MAX_URGENT_FRAME_BYTES = 4 << 10;

  private static final WriteBufferWaterMark UNSENT_BYTES =
      new WriteBufferWaterMark(1 << 20, 4 << 20);

  private static final long PROGRESS_PERIOD_MS = 100;

  /** This many requests without any reply are an upload, like one large frame. */
  private static final int MIN_UPLOAD_REQUEST_COUNT = 256;

  /** No request has this id, so the reply completes none. */
  private static final long NOTICE_REQUEST_ID = Long.MAX_VALUE;

  private static final int MAX_SMALL_PAGE_BYTES = 16 << 10;
  private static final Reply PAGE_REFUSAL =
      Reply.Failure.of(ErrorCode.OVERLOADED, "too many pages of the change feed are unread");

  private final LoopContext context;
  private final Channel channel;
  private final AccessGuard guard;
  private final @Nullable ReplyFilter replyFilter;
  private final long expectedClusterId;
  private final String transactionRefusal;

  /** See {@link ClientLoopSelector}. */
  private final boolean isShared;

  private final FrameWriter writer;
  private final FlushScheduler flusher;
  private final RefusalPause refusalPause = new RefusalPause();
  private final RequestQueue requests;
  private final WriteStallMonitor stallMonitor;

  private final Runnable turnEndTask = this::finishTurn;
  private final Runnable inputTask = this::processFrames;
  private @Nullable ClientSession session;
  private boolean isInputScheduled;

  /** An empty frame marks the next one, which may then pass the earlier frames. */
  private boolean isNextFrameUrgent;

  private long turnInputBytes;
  private boolean isTurnEndScheduled;
  private int turnRequestCount;
  private int unansweredRequestCount;
  private boolean isPaused;
  private long incompleteFrameBytes;

  /** The cluster epoch of the last reply, or of the connection's start. */
  private long epochId;

  /** The packet gap that the client knows, rounded down. */
  private int packetGapMs;

  /** The time of the first read after the last reply. */
  private long unansweredSinceMs = Long.MAX_VALUE;

  ClientConnection(
      LoopContext context, Channel channel, Grant grant, long expectedClusterId, boolean isShared) {
    this.isShared = isShared;
    this.context = context;
    this.channel = channel;
    guard =
        new AccessGuard(
            grant,
            Addresses.formatAddress(channel.remoteAddress()),
            context.getAuthenticator().getAuditLog());
    guard.recordLogin();
    replyFilter = guard.createReplyFilter(context.getLoop().getRandom(), this::continueScan);
    context.getAuthenticator().trackGrants(channel, List.of(grant));
    this.expectedClusterId = expectedClusterId;
    transactionRefusal = ConnectionBudget.getTransactionRefusal(channel);
    epochId = context.getLoop().getEpochId();
    writer = new FrameWriter(channel);
    flusher = new FlushScheduler(context.getLoop(), this::flushReplies);
    requests = new RequestQueue(context, this::sendReply, this::refuseInput);
    stallMonitor = new WriteStallMonitor(context.getLoop(), channel, this::recordBufferUsage);
  }

  static void writeReply(FrameWriter writer, long requestId, Reply reply) {
    WireWriter output = writer.beginMessage();
    output.writeVarLong(requestId);
    Reply.CODEC.write(output, reply);
  }

  @Override
  public void handlerAdded(ChannelHandlerContext unused) {
    channel.config().setWriteBufferWaterMark(UNSENT_BYTES);
    channel
        .pipeline()
        .get(InputCounter.class)
        .setListener(
            byteCount -> {
              reportUploadProgress();
              incompleteFrameBytes += byteCount;
              scheduleTurnEnd();
            });
  }

  @Override
  public void channelRead(ChannelHandlerContext unused, Object frame) {
    incompleteFrameBytes = 0;
    WireReader input = (WireReader) frame;
    boolean isUrgent = isNextFrameUrgent && input.getRemainingBytes() <= MAX_URGENT_FRAME_BYTES;
    isNextFrameUrgent = !input.hasRemaining();
    turnInputBytes += input.getRemainingBytes();
    if (turnInputBytes > MAX_INPUT_BYTES_PER_TURN) {
      channel.config().setAutoRead(false);
    }
    if (isNextFrameUrgent) {
      return;
    }
    if (isUrgent) {
      context.getLoop().runUrgently(() -> processUrgentFrame(input));
    } else {
      queueFrame(input);
    }
  }

  private void queueFrame(WireReader input) {
    requests.addFrame(input);
    scheduleInput();
  }

  private void scheduleInput() {
    if (!isInputScheduled) {
      isInputScheduled = true;
      context.getLoop().runAsInput(inputTask);
    }
  }

  private void processUrgentFrame(WireReader input) {
    scheduleTurnEnd();
    while (input.hasRemaining() && acceptsRequest()) {
      processRequest(requests.decodeRequest(input));
    }
    if (input.hasRemaining() && channel.isActive()) {
      queueFrame(input);
    }
  }

  private boolean acceptsRequest() {
    return !isPaused
        && channel.isActive()
        && channel.isWritable()
        && turnRequestCount < MAX_REQUESTS_PER_TURN;
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext unused) {
    scheduleTurnEnd();
  }

  @Override
  public void channelInactive(ChannelHandlerContext unused) {
    requests.clear();
    recordBufferUsage();
    if (session != null) {
      FatalErrors.runOrHalt(session::close);
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext unused, Throwable cause) {
    if (cause.getCause() instanceof MalformedMessageException malformed) {
      refuseInput(malformed);
    } else {
      ChannelErrors.closeAfterError(channel, cause);
    }
  }

  /** The client's ping waits behind its upload, so it would take this server for silent. */
  private void reportUploadProgress() {
    context.beginTurn();
    long nowMs = context.getLoop().getMonotonicMs();
    unansweredSinceMs = Math.min(unansweredSinceMs, nowMs);
    if ((incompleteFrameBytes > 0 || unansweredRequestCount >= MIN_UPLOAD_REQUEST_COUNT)
        && nowMs - unansweredSinceMs >= PROGRESS_PERIOD_MS) {
      writeReply(writer, NOTICE_REQUEST_ID, new Reply.Ok());
      flushReplies();
    }
  }

  private void processFrames() {
    context.beginTurn();
    scheduleTurnEnd();
    isInputScheduled = false;
    while (!requests.isEmpty() && acceptsRequest()) {
      DecodedRequest decoded = requests.pollDecoded();
      if (decoded == null) {
        prefetchRequests(requests.decodeGroup());
      } else {
        processRequest(decoded);
        context.getLoop().yieldToUrgentWork();
      }
    }
    channel.config().setAutoRead(requests.isEmpty() && !isPaused);
  }

  private void prefetchRequests(List<Request> group) {
    if (session != null && group.size() > 1) {
      session.prefetchRequests(group);
    }
  }

  private void processRequest(DecodedRequest decoded) {
    if (decoded.request() == null) {
      Objects.requireNonNull(decoded.refusal()).run();
      return;
    }
    turnRequestCount++;
    if (++unansweredRequestCount % MIN_UPLOAD_REQUEST_COUNT == 0) {
      reportUploadProgress();
    }
    refusalPause.recordRequest(decoded.requestId(), decoded.sizeBytes());
    try {
      dispatchRequest(decoded.requestId(), decoded.request());
    } catch (RuntimeException | Error e) {
      FatalErrors.haltProcess(e);
    }
  }

  private void pauseReading(long pauseMs) {
    isPaused = true;
    channel.config().setAutoRead(false);
    context
        .getLoop()
        .schedule(
            pauseMs,
            () -> {
              isPaused = false;
              scheduleInput();
            });
  }

  private void dispatchRequest(long requestId, Request request) {
    if (!transactionRefusal.isEmpty()
        && request instanceof TxnRequest
        && !(request instanceof TxnRequest.Ping)) {
      // No transaction has run on this connection, so the client may repeat each one elsewhere.
      sendReply(requestId, Reply.Failure.of(ErrorCode.UNAVAILABLE, transactionRefusal));
      return;
    }
    String denial = guard.checkRequest(request);
    if (replyFilter != null) {
      replyFilter.recordRequest(requestId, request);
    }
    // The handshake could not check the cluster id if it arrived before the server had one.
    Reply.Failure clusterError = context.checkClusterId(expectedClusterId);
    if (clusterError != null) {
      refuseConnection(clusterError);
    } else if (denial != null) {
      denyRequest(requestId, request, Reply.Failure.of(ErrorCode.ERR, denial));
    } else if (request instanceof TxnRequest txnRequest) {
      if (session == null) {
        session = openSession();
      }
      if (session == null) {
        sendReply(requestId, Coordinator.NOT_STARTED);
      } else {
        session.handleRequest(requestId, txnRequest);
      }
    } else {
      Consumer<Reply> onReply =
          reply -> sendReply(requestId, isExcessPage(reply) ? PAGE_REFUSAL : reply);
      context.handleAdminRequest(
          guard.restrictRequest(request),
          guard.createReportFilter(),
          AuditEvents.isAdministration(request) ? logAdministration(request, onReply) : onReply);
    }
  }

  /** A client takes any failure for the end of its transaction, so the locks must go too. */
  private void denyRequest(long requestId, Request request, Reply.Failure denial) {
    if (session != null && request instanceof TxnRequest txnRequest) {
      session.abortTransaction(txnRequest, denial);
    }
    sendReply(requestId, denial);
  }

  private void continueScan(long requestId, TxnRequest request) {
    context
        .getLoop()
        .runAtTurnEnd(() -> Objects.requireNonNull(session).handleRequest(requestId, request));
  }

  /**
   * Returns whether {@code reply} is a page of the feed that must not be buffered. A consumer asks
   * all shards at once, and a page has at least one whole transaction.
   */
  private boolean isExcessPage(Reply reply) {
    if (ClusterReply.computePageBytes(reply) <= MAX_SMALL_PAGE_BYTES) {
      return false;
    }
    flushReplies();
    // Other connections' buffers must not stop a consumer that has read everything.
    return WriteStallMonitor.countUnsentBytes(channel) > 0
        && !(channel.isWritable() && context.getBufferBudget().hasRoomForPage());
  }

  /** Returns the callback that also audits the reply. */
  private Consumer<Reply> logAdministration(Request request, Consumer<Reply> onReply) {
    String text = AuditEvents.describeRequest(request);
    LOG.info(
        "User {} at {} requests {}",
        Printable.escapeText(guard.getGrant().user()),
        channel.remoteAddress(),
        Printable.escapeText(Printable.truncateText(text, MAX_LOGGED_LENGTH)));
    return guard.recordAdministration(request, onReply);
  }

  private @Nullable ClientSession openSession() {
    LoopContext.Member member = context.findMember();
    return member == null
        ? null
        : member
            .coordinator()
            .openSession(
                this::sendReply,
                new ClientOrigin(
                    guard.getGrant().user(), guard.getAddress(), guard.getGrant().isBatch()));
  }

  private void refuseInput(MalformedMessageException error) {
    refuseConnection(Reply.Failure.of(ErrorCode.ERR, "malformed request: " + error.getMessage()));
  }

  private void refuseConnection(Reply.Failure refusal) {
    requests.clear();
    writeReply(writer, Handshake.REFUSAL_REQUEST_ID, refusal);
    writer.flush();
    ChannelErrors.closeWithWarning(channel, refusal.message());
  }

  private void sendReply(long requestId, Reply unfiltered) {
    Reply reply = replyFilter == null ? unfiltered : replyFilter.filterReply(requestId, unfiltered);
    if (reply == null) {
      return;
    }
    int pauseMs = refusalPause.recordReply(requestId, reply);
    if (pauseMs > 0 && !isPaused) {
      pauseReading(pauseMs);
    }
    if (channel.isActive()) {
      reportChanges();
      writeReply(writer, requestId, reply instanceof TxnReply.Pong pong ? adaptPong(pong) : reply);
      if (reply instanceof TxnReply.Values values && values.hasCongestedLock()) {
        // The request was not urgent, because the client learns of the contention only now.
        flusher.flushUrgently();
      } else if (reply instanceof TxnReply.Locked) {
        // The transaction holds its locks for each further step.
        flusher.flushAtTurnEnd();
      } else {
        flusher.flushAfterGap();
      }
      if (!channel.isWritable()) {
        recordBufferUsage();
      }
    }
  }

  /**
   * Sends a notice if the epoch or the packet gap has changed. A client that has a reply from the
   * new epoch must refuse the servers of earlier ones.
   */
  private void reportChanges() {
    ServerLoop loop = context.getLoop();
    int newGapMs = (int) (loop.getPacketPacer().getGapMicros() / 1000);
    if (epochId != loop.getEpochId() || packetGapMs != newGapMs) {
      epochId = loop.getEpochId();
      packetGapMs = newGapMs;
      writeReply(
          writer,
          NOTICE_REQUEST_ID,
          adaptPong(new TxnReply.Pong(loop.getLoopCount(), 0, null, epochId)));
    }
  }

  private TxnReply.Pong adaptPong(TxnReply.Pong pong) {
    return new TxnReply.Pong(
        isShared ? 1 : pong.loopCount(),
        pong.timestamp(),
        pong.wallClock(),
        pong.epochId(),
        packetGapMs);
  }

  private void scheduleTurnEnd() {
    if (!isTurnEndScheduled) {
      isTurnEndScheduled = true;
      context.runAtFlush(turnEndTask);
    }
  }

  private void flushReplies() {
    unansweredSinceMs = Long.MAX_VALUE;
    unansweredRequestCount = 0;
    writer.flush();
    recordBufferUsage();
    stallMonitor.scheduleCheck();
  }

  private void finishTurn() {
    isTurnEndScheduled = false;
    turnRequestCount = 0;
    turnInputBytes = 0;
    recordBufferUsage();
    boolean hasInput = !requests.isEmpty() || !channel.config().isAutoRead();
    if (hasInput && !isPaused && channel.isWritable()) {
      scheduleInput();
    }
  }

  private void recordBufferUsage() {
    long byteCount =
        incompleteFrameBytes
            + WriteStallMonitor.countUnsentBytes(channel)
            + requests.computeSizeBytes();
    context.getBufferBudget().recordUsage(channel, channel.isActive() ? byteCount : 0);
  }
}
