package io.probekv.server.loop;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.SimpleChannelInboundHandler;
import io.probekv.core.flow.Costs;
import io.probekv.core.flow.DropPolicy;
import io.probekv.protocol.TxnId;
import io.probekv.protocol.peer.PeerMessage;
import io.probekv.protocol.peer.ShardMessage;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntToLongFunction;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** What a long turn of a real loop may run and read while it polls for urgent work. */
@Timeout(60)
final class BoundedTurnTest {
  private static final int TASK_COUNT = 100;
  private static final PeerMessage MESSAGE =
      new ShardMessage.ReleaseLocks(0, new TxnId(2, 0, 1, 1));

  private static final PeerMessage QUERY = new ShardMessage.FindLeader(0, 0);

  private final List<ServerLoop> loops = ServerLoop.startLoops(2, new SimpleMeterRegistry());
  private final ServerLoop loop = loops.get(0);
  private final Map<Long, Integer> countsByTurn = new HashMap<>();

  @AfterEach
  void stopLoops() {
    loops.forEach(next -> next.stopLoop(5000));
  }

  @Test
  void tickThatOutlastsItsPeriodRunsOnceInATurn() {
    loop.schedule(0, this::runSlowTick);

    runLongTurn();

    assertThat(listCounts()).isNotEmpty().containsOnly(1);
  }

  @Test
  void timerFollowsTheMessagesThatHaveArrived() {
    List<String> events = new ArrayList<>();
    CompletableFuture<Boolean> timerEnd = new CompletableFuture<>();
    loop.execute(
        () -> {
          loop.attachReceiver((senderId, message) -> events.add("message"));
          loop.schedule(0, () -> timerEnd.complete(events.add("timer")));
          loop.runAtFlush(() -> loop.deliverMessage(2, MESSAGE));
        });

    timerEnd.join();

    assertThat(events).containsExactly("message", "timer");
  }

  @Test
  void pollsOfOneTurnReadABoundedPartOfAFlood() throws Exception {
    try (ServerSocket listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
      CountDownLatch firstRead = new CountDownLatch(1);
      connectChannel(listener, firstRead);
      try (Socket socket = listener.accept()) {
        new Thread(() -> writeUntilClosed(socket)).start();
        firstRead.await();

        runLongTurn();
        runLongTurn();
      }
    }

    // The last poll may begin just below the limit, and then reads the minimum of each socket.
    assertThat(listCounts()).allMatch(byteCount -> byteCount <= InputBudget.TURN_BYTES + 2048);
  }

  @Test
  void backlogFromAnotherLoopIsDeliveredInBoundedTurns() throws InterruptedException {
    int batchSize = 1024;
    int maxCount = (int) (TurnLoop.RECEIVED_BYTES_PER_TURN / Costs.BASE_BYTES);
    int batchCount = 3 * maxCount / 2 / batchSize;
    CountDownLatch deliveries = new CountDownLatch(batchCount * batchSize);
    loop.execute(
        () -> {
          loop.attachReceiver(
              (senderId, message) -> {
                addCount(1);
                deliveries.countDown();
              });
          for (int i = 0; i < batchCount; i++) {
            sendBatch(batchSize);
          }
        });

    deliveries.await();

    assertThat(listCounts()).containsExactlyInAnyOrder(maxCount, maxCount / 2);
  }

  @Test
  void longTurnDropsItsRemainingQueriesButNoRelease() {
    int pairCount = 2 * (int) DropPolicy.MAX_QUERY_WORK_MS;

    List<PeerMessage> delivered =
        deliverPairs(pairCount, index -> TimeUnit.MILLISECONDS.toNanos(1));

    assertThat(delivered).filteredOn(MESSAGE::equals).hasSize(pairCount);
    assertThat(delivered).filteredOn(QUERY::equals).isNotEmpty().hasSizeLessThan(pairCount * 3 / 4);
  }

  @Test
  void onePauseWithinATurnDropsNothing() {
    long pauseNanos = TimeUnit.MILLISECONDS.toNanos(2 * DropPolicy.MAX_QUERY_WORK_MS);

    // The timer is read after every 16 pairs, so it takes at most three steps.
    assertThat(deliverPairs(48, index -> index == 0 ? pauseNanos : 0)).hasSize(2 * 48);
  }

  @Test
  void slowPollLeavesAsMuchTimeToTheTurn() {
    PollTimer timer = new PollTimer();
    timer.recordUrgentWork(0, 0);
    long endNanos = 5 * PollTimer.INTERVAL_NANOS;

    timer.recordPoll(0, endNanos);

    assertThat(timer.isDue(2 * endNanos - 1)).isFalse();
    assertThat(timer.isDue(2 * endNanos)).isTrue();
  }

  /** Passes pairs of a query and a release to one turn, and returns those that it delivers. */
  private List<PeerMessage> deliverPairs(int pairCount, IntToLongFunction workNanosByIndex) {
    List<PeerMessage> delivered = new ArrayList<>();
    CompletableFuture<Boolean> turnEnd = new CompletableFuture<>();
    loop.execute(
        () -> {
          loop.attachReceiver(
              (senderId, message) -> {
                LockSupport.parkNanos(workNanosByIndex.applyAsLong(delivered.size()));
                delivered.add(message);
              });
          for (int i = 0; i < pairCount; i++) {
            loop.deliverMessage(2, QUERY);
            loop.deliverMessage(2, MESSAGE);
          }
          loop.runAtFlush(() -> turnEnd.complete(true));
        });
    turnEnd.join();
    return delivered;
  }

  private void runSlowTick() {
    loop.schedule(1, this::runSlowTick);
    addCount(1);
    LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(3));
  }

  /** Runs a turn in which every task is followed by a poll, and waits for its end. */
  private void runLongTurn() {
    CompletableFuture<Boolean> turnEnd = new CompletableFuture<>();
    loop.execute(
        () -> {
          loop.runUrgently(() -> {});
          for (int i = 0; i < TASK_COUNT; i++) {
            loop.runAtTurnEnd(() -> LockSupport.parkNanos(2 * PollTimer.INTERVAL_NANOS));
          }
          loop.runAtFlush(() -> turnEnd.complete(true));
        });
    turnEnd.join();
  }

  private void sendBatch(int messageCount) {
    ServerLoop sender = loops.get(1);
    CompletableFuture<Boolean> sent = new CompletableFuture<>();
    sender.execute(
        () -> {
          for (int i = 0; i < messageCount; i++) {
            sender.deliverMessage(2, MESSAGE);
          }
          sender.runAtFlush(() -> sent.complete(true));
        });
    sent.join();
  }

  private void addCount(int delta) {
    countsByTurn.merge(loop.getTurnStartMicros(), delta, Integer::sum);
  }

  private List<Integer> listCounts() {
    return CompletableFuture.supplyAsync(() -> List.copyOf(countsByTurn.values()), loop).join();
  }

  private void connectChannel(ServerSocket listener, CountDownLatch firstRead)
      throws InterruptedException {
    new Bootstrap()
        .group(loop.getEventLoop())
        .channel(Sockets.getChannelType())
        .option(ChannelOption.RECVBUF_ALLOCATOR, InputBudget.ALLOCATOR)
        .handler(
            new SimpleChannelInboundHandler<ByteBuf>() {
              @Override
              protected void channelRead0(ChannelHandlerContext context, ByteBuf input) {
                addCount(input.readableBytes());
                firstRead.countDown();
              }
            })
        .connect(listener.getLocalSocketAddress())
        .sync();
  }

  private static void writeUntilClosed(Socket socket) {
    byte[] bytes = new byte[64 << 10];
    try {
      while (true) {
        socket.getOutputStream().write(bytes);
      }
    } catch (IOException closed) {
      // The test has ended.
    }
  }
}
