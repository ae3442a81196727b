package io.probekv.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.wire.Handshake;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

class RequestFlusherTest implements ClientRuntime {
  private record Task(long dueMicros, Runnable action) {}

  private final PriorityQueue<Task> tasks =
      new PriorityQueue<>(Comparator.comparingLong(Task::dueMicros));
  private final List<Long> flushTimesMicros = new ArrayList<>();
  private long nowMicros = 10_000;
  private final RequestFlusher flusher =
      new RequestFlusher(this, () -> flushTimesMicros.add(nowMicros));

  @Test
  void withoutAGapEachTurnSendsItsRequests() {
    sendRequestsUntil(10_300);

    assertThat(flushTimesMicros).containsExactly(10_000L, 10_100L, 10_200L);
  }

  @Test
  void silentServerGetsOnePacketForEachGap() {
    flusher.setGapMs(2);
    sendRequestsUntil(14_000);
    advanceTo(30_000);

    assertThat(flushTimesMicros).containsExactly(10_000L, 13_000L, 16_000L);
  }

  @Test
  void inputEndsTheGapOnce() {
    flusher.setGapMs(2);
    sendRequestsUntil(11_000);
    flusher.recordInput();
    sendRequestsUntil(12_000);
    advanceTo(30_000);

    assertThat(flushTimesMicros).containsExactly(10_000L, 11_000L, 14_000L);
  }

  @Test
  void urgentRequestEndsTheGap() {
    flusher.setGapMs(2);
    sendRequestsUntil(11_000);
    flusher.recordRequest(RequestFlusher.Kind.IMMEDIATE);
    advanceTo(30_000);

    assertThat(flushTimesMicros).containsExactly(10_000L, 11_000L);
  }

  @Test
  void firstRequestsOfABusyConnectionWaitForInputOrAMillisecond() {
    makeConnectionBusy();
    sendRequestsUntil(10_500, RequestFlusher.Kind.FIRST);
    flusher.recordInput();
    sendRequestsUntil(11_000, RequestFlusher.Kind.FIRST);
    advanceTo(30_000);

    assertThat(flushTimesMicros).containsExactly(10_000L, 10_500L, 11_500L);
  }

  @Test
  void laterRequestOfABusyConnectionDoesNotWait() {
    makeConnectionBusy();
    sendRequestsUntil(10_300, RequestFlusher.Kind.FIRST);
    sendRequestsUntil(10_500);

    assertThat(flushTimesMicros).containsExactly(10_000L, 10_300L, 10_400L);
  }

  @Test
  void firstRequestDoesNotWaitOnceTheConnectionIsNoLongerBusy() {
    makeConnectionBusy();
    flusher.recordReply();
    advanceTo(10_100);
    sendRequestsUntil(10_200, RequestFlusher.Kind.FIRST);

    assertThat(flushTimesMicros).containsExactly(10_000L, 10_100L);
  }

  @Test
  void firstRequestDoesNotWaitBehindLongLockWaits() {
    makeConnectionBusy();
    advanceTo(11_000);
    sendRequestsUntil(11_100, RequestFlusher.Kind.FIRST);

    assertThat(flushTimesMicros).containsExactly(10_000L, 11_000L);
  }

  private void makeConnectionBusy() {
    for (int i = 0; i < RequestFlusher.BUSY_REQUEST_COUNT; i++) {
      flusher.recordRequest(RequestFlusher.Kind.FIRST);
    }
    advanceTo(nowMicros);
  }

  private void sendRequestsUntil(long endMicros) {
    sendRequestsUntil(endMicros, RequestFlusher.Kind.LATER);
  }

  private void sendRequestsUntil(long endMicros, RequestFlusher.Kind kind) {
    while (nowMicros < endMicros) {
      flusher.recordRequest(kind);
      advanceTo(nowMicros + 100);
    }
  }

  private void advanceTo(long endMicros) {
    while (!tasks.isEmpty() && tasks.element().dueMicros() <= endMicros) {
      Task task = tasks.remove();
      nowMicros = task.dueMicros();
      task.action().run();
    }
    nowMicros = endMicros;
  }

  @Override
  public boolean isOnLoop() {
    return true;
  }

  @Override
  public void execute(Runnable task) {
    schedule(0, task);
  }

  @Override
  public void schedule(long delayMicros, Runnable task) {
    tasks.add(new Task(nowMicros + delayMicros, task));
  }

  @Override
  public Runnable startTimer(long delayMicros, Runnable task) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void reportError(Throwable error) {
    throw new AssertionError(error);
  }

  @Override
  public long getMonotonicMicros() {
    return nowMicros;
  }

  @Override
  public RandomGenerator getRandom() {
    throw new UnsupportedOperationException();
  }

  @Override
  public Transport createTransport(
      String address, Handshake.Client handshake, Transport.Listener listener) {
    throw new UnsupportedOperationException();
  }
}
