package io.probekv.server.loop;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The cached time of a real loop is never earlier than the arrival of the input at hand. */
@Timeout(30)
final class ArrivalTimeTest {
  private final List<ServerLoop> loops = ServerLoop.startLoops(2, new SimpleMeterRegistry());
  private final ServerLoop loop = loops.get(0);
  private final ServerLoop sender = loops.get(1);
  private final CompletableFuture<Long> sendMicros = new CompletableFuture<>();
  private final CompletableFuture<Long> handlingMicros = new CompletableFuture<>();

  @AfterEach
  void stopLoops() {
    loops.forEach(next -> next.stopLoop(5000));
  }

  @Test
  void inputOfAPollWithinATurnGetsThePollsTime() {
    loop.execute(
        () -> {
          // Only a loop that has had urgent work polls.
          loop.runUrgently(() -> {});
          loop.runOnLoop(0, this::receiveUrgentTask);
          loop.runAtTurnEnd(() -> LockSupport.parkNanos(2 * PollTimer.INTERVAL_NANOS));
        });

    assertThat(handlingMicros.join()).isGreaterThanOrEqualTo(sendMicros.join());
  }

  @Test
  void inputThatArrivesDuringATurnsFirstPollGetsALaterTime() {
    loop.getEventLoop()
        .execute(
            () -> {
              loop.beginTurn();
              receiveUrgentTask();
            });

    assertThat(handlingMicros.join()).isGreaterThanOrEqualTo(sendMicros.join());
  }

  /** Blocks the loop until a task of the other loop has arrived. */
  private void receiveUrgentTask() {
    LockSupport.parkNanos(PollTimer.INTERVAL_NANOS);
    sender.execute(
        () ->
            sender.runUrgently(
                () -> {
                  long nowMicros = sender.readMonotonicMicros();
                  sender.forwardToLoop(0, () -> handlingMicros.complete(loop.getMonotonicMicros()));
                  sender.runAtFlush(() -> sendMicros.complete(nowMicros));
                }));
    sendMicros.join();
  }
}
