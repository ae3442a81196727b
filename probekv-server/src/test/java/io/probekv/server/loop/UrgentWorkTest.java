package io.probekv.server.loop;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.probekv.protocol.TxnId;
import io.probekv.protocol.peer.LinkPing;
import io.probekv.protocol.peer.PeerMessage;
import io.probekv.protocol.peer.ShardMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The order of urgent and other work on real loops. */
@Timeout(30)
final class UrgentWorkTest {
  private static final int SERVER_ID = 1;
  private static final int TASK_COUNT = 100;

  private final List<ServerLoop> loops = ServerLoop.startLoops(2, new SimpleMeterRegistry());
  private final ServerLoop loop = loops.get(0);
  private final List<Object> events = new ArrayList<>();
  private final CompletableFuture<Boolean> turnEnd = new CompletableFuture<>();

  @AfterEach
  void stopLoops() {
    loops.forEach(next -> next.stopLoop(5000));
  }

  @Test
  void onlyTransactionMessagesInheritUrgency() {
    PeerMessage release = new ShardMessage.ReleaseLocks(0, new TxnId(2, 0, 1, 1));
    PeerMessage other = new LinkPing(true);
    loop.execute(
        () -> {
          loop.attachNetwork(SERVER_ID, (targetId, message) -> {}, peerId -> false);
          loop.attachReceiver((senderId, message) -> events.add(message));
          queueTasks(() -> {});
          loop.runUrgently(
              () -> {
                loop.send(SERVER_ID, other);
                loop.send(SERVER_ID, release);
              });
        });

    turnEnd.join();
    assertThat(events).hasSize(TASK_COUNT + 2).startsWith(release).endsWith(other);
  }

  @Test
  void urgentWorkOfAnotherLoopInterruptsTheTurn() {
    ServerLoop sender = loops.get(1);
    CompletableFuture<Boolean> sent = new CompletableFuture<>();
    Runnable sendBoth =
        () -> {
          sender.runOnLoop(0, () -> events.add("ordered"));
          sender.forwardToLoop(0, () -> events.add("urgent"));
          sender.runAtFlush(() -> sent.complete(true));
        };
    loop.execute(
        () -> {
          // Only a loop that has had urgent work polls.
          loop.runUrgently(() -> {});
          loop.runOnLoop(
              0,
              () -> {
                sender.execute(() -> sender.runUrgently(sendBoth));
                sent.join();
              });
          queueTasks(() -> LockSupport.parkNanos(PollTimer.INTERVAL_NANOS));
        });

    turnEnd.join();
    List<Object> turnEvents = CompletableFuture.supplyAsync(() -> List.copyOf(events), loop).join();
    assertThat(turnEvents.subList(0, TASK_COUNT)).contains("urgent").doesNotContain("ordered");
  }

  @Test
  void endlessUrgentWorkDoesNotStopTheTurn() {
    loop.execute(
        () -> {
          queueTasks(() -> {});
          loop.runUrgently(this::repeatUrgently);
        });

    turnEnd.join();
    assertThat(events).hasSize(TASK_COUNT);
  }

  @Test
  void pollsEndAfterAPeriodWithoutUrgentWork() {
    PollTimer timer = new PollTimer();
    timer.beginTurn(0);
    assertThat(timer.isDue(PollTimer.INTERVAL_NANOS)).isFalse();

    long endNanos = 5 * PollTimer.INTERVAL_NANOS;
    timer.recordUrgentWork(0, endNanos);
    assertThat(timer.isDue(2 * endNanos - 1)).isFalse();
    assertThat(timer.isDue(2 * endNanos)).isTrue();

    timer.beginTurn(endNanos + PollTimer.ACTIVE_NANOS);
    assertThat(timer.isActive()).isFalse();
  }

  private void repeatUrgently() {
    loop.runUrgently(this::repeatUrgently);
  }

  private void queueTasks(Runnable work) {
    for (int i = 0; i < TASK_COUNT; i++) {
      loop.runOnLoop(
          0,
          () -> {
            work.run();
            events.add("task");
          });
    }
    loop.runAtFlush(() -> turnEnd.complete(true));
  }
}
