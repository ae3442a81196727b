package io.probekv.server.resp;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.EventLoop;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.ReferenceCountUtil;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;

/**
 * Runs one loop's TLS handshakes in short batches, because each takes milliseconds and a failover
 * opens hundreds of connections at once. The oldest connection goes first, so that started
 * handshakes finish. See journal/bugs/tls-handshakes-block-loop.md.
 */
final class HandshakePacer {
  private static final long BATCH_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
  private static final long MAX_BATCH_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

  /** A connection that needs more steps moves to the end of the queue, so that it starves none. */
  private static final int MAX_PRIORITY_STEP_COUNT = 8;

  private final EventLoop eventLoop;
  private final PriorityQueue<InputGate> waitingGates =
      new PriorityQueue<>(Comparator.comparingLong(gate -> gate.sequence));
  private long nextSequence;
  private boolean isBatchScheduled;

  HandshakePacer(EventLoop eventLoop) {
    this.eventLoop = eventLoop;
  }

  /**
   * Paces the input of {@code pipeline} until its handshake ends, if it has TLS. {@code
   * onReadResumed} receives the milliseconds for which the channel did not read.
   */
  void addConnection(ChannelPipeline pipeline, LongConsumer onReadResumed) {
    ChannelHandlerContext tlsContext = pipeline.context(SslHandler.class);
    if (tlsContext != null) {
      pipeline.addBefore(tlsContext.name(), null, new InputGate(tlsContext, onReadResumed));
    }
  }

  private void scheduleBatch(long delayNanos) {
    if (!isBatchScheduled && !waitingGates.isEmpty()) {
      isBatchScheduled = true;
      long startNanos = eventLoop.ticker().nanoTime();
      var unused = eventLoop.schedule(() -> runBatch(startNanos), delayNanos, TimeUnit.NANOSECONDS);
    }
  }

  /** A batch may last as long as it has waited, so that a busy loop also completes handshakes. */
  private void runBatch(long waitStartNanos) {
    long startNanos = eventLoop.ticker().nanoTime();
    long endNanos = startNanos + Math.min(MAX_BATCH_NANOS, startNanos - waitStartNanos);
    try {
      do {
        waitingGates.remove().passInput();
      } while (!waitingGates.isEmpty() && eventLoop.ticker().nanoTime() - endNanos < 0);
    } finally {
      isBatchScheduled = false;
      scheduleBatch(BATCH_INTERVAL_NANOS);
    }
  }

  /** Holds one connection's input, and reads no more of it, until its step. */
  private final class InputGate extends ChannelInboundHandlerAdapter {
    private final ChannelHandlerContext tlsContext;
    private final LongConsumer onReadResumed;
    private final ArrayDeque<Object> heldInput = new ArrayDeque<>(1);
    private long sequence = nextSequence++;
    private int stepCount;
    private long holdStartNanos;

    InputGate(ChannelHandlerContext tlsContext, LongConsumer onReadResumed) {
      this.tlsContext = tlsContext;
      this.onReadResumed = onReadResumed;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object input) {
      if (!heldInput.isEmpty()) {
        heldInput.add(input);
      } else if (((SslHandler) tlsContext.handler()).handshakeFuture().isDone()) {
        context.fireChannelRead(input);
      } else {
        heldInput.add(input);
        context.channel().config().setAutoRead(false);
        holdStartNanos = eventLoop.ticker().nanoTime();
        if (++stepCount > MAX_PRIORITY_STEP_COUNT) {
          sequence = nextSequence++;
        }
        waitingGates.add(this);
        scheduleBatch(0);
      }
    }

    /** During a handshake, {@link SslHandler} answers this event with another read. */
    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
      if (heldInput.isEmpty()) {
        context.fireChannelReadComplete();
      }
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
      while (!heldInput.isEmpty()) {
        ReferenceCountUtil.release(heldInput.remove());
      }
    }

    void passInput() {
      ChannelHandlerContext context = tlsContext.pipeline().context(this);
      if (context != null && context.channel().isActive()) {
        onReadResumed.accept(
            TimeUnit.NANOSECONDS.toMillis(eventLoop.ticker().nanoTime() - holdStartNanos));
        context.channel().config().setAutoRead(true);
        while (!heldInput.isEmpty()) {
          context.fireChannelRead(heldInput.remove());
        }
        context.fireChannelReadComplete();
      }
    }
  }
}
