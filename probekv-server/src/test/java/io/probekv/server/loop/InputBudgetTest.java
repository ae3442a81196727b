package io.probekv.server.loop;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.SimpleChannelInboundHandler;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class InputBudgetTest {
  private static final int SOCKET_COUNT = 400;
  private static final int BACKLOG_BYTES = 48 << 10;

  private final ServerLoop loop = ServerLoop.startLoops(1, new SimpleMeterRegistry()).get(0);
  private final int[] readBytesBySocket = new int[SOCKET_COUNT];
  private final List<Integer> totalBytesByTurn = new ArrayList<>();
  private final CountDownLatch openSockets = new CountDownLatch(SOCKET_COUNT);
  private final CountDownLatch completeSockets = new CountDownLatch(SOCKET_COUNT);
  private int minSocketBytesAfterFirstTurn;
  private boolean isTurnEndScheduled;

  @Test
  void backlogOfClosedSocketsIsReadWhole() throws Exception {
    List<Channel> channels = new ArrayList<>();
    try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      for (int index = 0; index < SOCKET_COUNT; index++) {
        channels.add(connectChannel(listener, index));
        try (Socket socket = listener.accept()) {
          socket.getOutputStream().write(new byte[BACKLOG_BYTES]);
        }
      }
      loop.execute(() -> channels.forEach(channel -> channel.config().setAutoRead(true)));
      openSockets.await();
    } finally {
      loop.stopLoop(5000);
    }
    assertThat(readBytesBySocket).containsOnly(BACKLOG_BYTES);
  }

  @Test
  void backlogOfManySocketsIsReadFairlyInBoundedTurns() throws Exception {
    List<Channel> channels = new ArrayList<>();
    List<Socket> sockets = new ArrayList<>();
    try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      for (int index = 0; index < SOCKET_COUNT; index++) {
        channels.add(connectChannel(listener, index));
        sockets.add(listener.accept());
        sockets.get(index).getOutputStream().write(new byte[BACKLOG_BYTES]);
      }
      loop.execute(() -> channels.forEach(channel -> channel.config().setAutoRead(true)));
      completeSockets.await();
    } finally {
      loop.stopLoop(5000);
      for (Socket socket : sockets) {
        socket.close();
      }
    }

    assertThat(minSocketBytesAfterFirstTurn).isPositive();
    assertThat(totalBytesByTurn.get(0)).isLessThan(InputBudget.TURN_BYTES * 5 / 4);
    for (int turn = 1; turn < totalBytesByTurn.size(); turn++) {
      assertThat(totalBytesByTurn.get(turn) - totalBytesByTurn.get(turn - 1))
          .isLessThan(InputBudget.TURN_BYTES * 5 / 4);
    }
  }

  private Channel connectChannel(ServerSocket listener, int index) throws InterruptedException {
    return new Bootstrap()
        .group(loop.getEventLoop())
        .channel(Sockets.getChannelType())
        .option(ChannelOption.AUTO_READ, false)
        .option(ChannelOption.SO_RCVBUF, 4 * BACKLOG_BYTES)
        .option(ChannelOption.RECVBUF_ALLOCATOR, InputBudget.ALLOCATOR)
        .handler(
            new SimpleChannelInboundHandler<ByteBuf>() {
              @Override
              protected void channelRead0(ChannelHandlerContext context, ByteBuf input) {
                recordRead(index, input.readableBytes());
              }

              @Override
              public void channelInactive(ChannelHandlerContext context) {
                openSockets.countDown();
              }
            })
        .connect(listener.getLocalSocketAddress())
        .sync()
        .channel();
  }

  private void recordRead(int index, int byteCount) {
    readBytesBySocket[index] += byteCount;
    if (readBytesBySocket[index] == BACKLOG_BYTES) {
      completeSockets.countDown();
    }
    if (!isTurnEndScheduled) {
      isTurnEndScheduled = true;
      loop.runAtFlush(this::recordTurn);
    }
  }

  private void recordTurn() {
    isTurnEndScheduled = false;
    if (totalBytesByTurn.isEmpty()) {
      minSocketBytesAfterFirstTurn = Arrays.stream(readBytesBySocket).min().orElseThrow();
    }
    totalBytesByTurn.add(Arrays.stream(readBytesBySocket).sum());
  }
}
