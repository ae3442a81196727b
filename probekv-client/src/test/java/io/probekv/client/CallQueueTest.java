package io.probekv.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.ServerInfo;
import io.probekv.protocol.cluster.ShardInfo;
import io.probekv.protocol.wire.Handshake;
import io.probekv.transport.ClientRuntime;
import io.probekv.transport.ClientThreads;
import io.probekv.transport.ConnectionOptions;
import io.probekv.transport.Transport;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

/** Runs calls without requests on a loop with a virtual clock, which starts 20,000 a second. */
class CallQueueTest {
  private static final long START_COST_MICROS = 50;
  private static final int CAPACITY_PER_SECOND = 20_000;
  private static final ClusterMap MAP =
      new ClusterMap(
          1,
          1,
          List.of(new ServerInfo(1, "a", "localhost:1")),
          List.of(new ShardInfo(1, 0, Key.SLOT_COUNT, List.of(1), 1)),
          List.of(1));

  private final ManualRuntime runtime = new ManualRuntime();
  private final ClientLoop loop =
      new ClientLoop(runtime, ConnectionOptions.DEFAULT, List.of(), new RoutingTable(MAP));
  private LongSummaryStatistics successMicros = new LongSummaryStatistics();
  private LongSummaryStatistics refusalMicros = new LongSummaryStatistics();
  private int pendingCount;
  private int immediateRefusalCount;

  @Test
  void backlogLetsTheLoopPollItsSocketsAfterEachSliceOfStarts() {
    submitCalls(10_000);

    runtime.runTurn();

    assertThat(successMicros.getCount()).isEqualTo(CallQueue.STARTS_PER_TURN);
  }

  @Test
  void deadlineEndsACallThatIsStillQueued() {
    submitCalls(CAPACITY_PER_SECOND);
    CompletableFuture<Boolean> result =
        Call.startAsync(
            loop,
            TransactionOptions.DEFAULT.withTimeout(Duration.ofMillis(100)),
            transaction -> CompletableFuture.completedFuture(true),
            null,
            () -> {});

    offerLoad(0, 150);

    assertThatThrownBy(() -> result.getNow(false)).hasMessageContaining("TXN_TIMEOUT");
  }

  @Test
  void largeBatchAndTheCallsBehindItAllSucceed() {
    submitCalls(10 * CAPACITY_PER_SECOND);

    offerLoad(CAPACITY_PER_SECOND / 2, 25_000);

    assertThat(successMicros.getMax()).isGreaterThan(9_000_000);
    assertThat(refusalMicros.getCount()).isZero();
    assertThat(pendingCount).isLessThan(CallQueue.STARTS_PER_TURN);
  }

  @Test
  void callerThatLimitsItsPendingCallsIsNeverRefused() {
    while (runtime.nowMicros < 10_000_000) {
      submitCalls(3 * CAPACITY_PER_SECOND - pendingCount);
      runtime.runTurn();
    }

    assertThat(successMicros.getMax()).isGreaterThan(CallQueue.BURST_WAIT_MS * 1000L);
    assertThat(refusalMicros.getCount()).isZero();
  }

  @Test
  void pauseOfTheProcessDuringABatchRefusesNothing() {
    submitCalls(10_000);
    runtime.runTurn();
    runtime.nowMicros += 10_000_000;
    submitCalls(10_000);

    offerLoad(0, 2_000);

    assertThat(successMicros.getCount()).isEqualTo(20_000);
  }

  @Test
  void backlogThatKeepsGrowingIsRefusedUntilTheLoadFalls() {
    offerLoad(5 * CAPACITY_PER_SECOND, CallQueue.BURST_WAIT_MS);
    assertThat(refusalMicros.getCount()).isZero();
    offerLoad(5 * CAPACITY_PER_SECOND, 1_000);

    assertShortWaitsAtFullThroughput();

    offerLoad(CAPACITY_PER_SECOND / 2, 250);
    resetStatistics();
    offerLoad(CAPACITY_PER_SECOND / 2, CallQueue.OVERLOAD_TIMEOUT_MS);
    submitCalls(CAPACITY_PER_SECOND);
    offerLoad(0, 2_000);
    assertThat(refusalMicros.getCount()).isZero();
    assertThat(pendingCount).isZero();
  }

  @Test
  void callThatACoordinatorRefusedToStartLimitsTheWaitAtOnce() {
    failCall(Reply.Failure.ofStartRefusal("", 0, 20));

    assertShortWaitsAtFullThroughput();
    assertThat(immediateRefusalCount).isPositive();
  }

  @Test
  void refusalBecauseOfAKeyDoesNotLimitTheWait() {
    failCall(Reply.Failure.ofOverload("the key's queue is full", 0, 20));
    submitCalls(10_000);

    offerLoad(0, 1_000);

    assertThat(successMicros.getCount()).isEqualTo(10_000);
  }

  @Test
  void callerThatResubmitsFromEachRefusalIsSoonQueued() {
    loop.getCallQueue().recordOverload();
    submitCalls(10_000);
    while (refusalMicros.getCount() == 0) {
      runtime.runTurn();
    }

    int depth = 0;
    while (depth < 1_000 && submitCall(runtime.nowMicros).isDone()) {
      depth++;
    }

    assertThat(depth).isBetween(1, 200);
  }

  @Test
  void cancelledCallDoesNotRunItsFunction() {
    submitCall(0).cancel(false);

    runtime.runTurn();

    assertThat(runtime.nowMicros).isZero();
    assertThat(pendingCount).isZero();
  }

  @Test
  void closeEndsEveryQueuedCall() {
    submitCalls(500_000);
    runtime.runTurn();

    loop.execute(loop::close);
    runtime.runTurn();

    assertThat(pendingCount).isZero();
    assertThat(refusalMicros.getCount()).isZero();
  }

  private void assertShortWaitsAtFullThroughput() {
    resetStatistics();
    offerLoad(5 * CAPACITY_PER_SECOND, 3_000);
    assertThat(successMicros.getCount()).isGreaterThan(3 * CAPACITY_PER_SECOND * 95 / 100);
    assertThat(refusalMicros.getCount()).isGreaterThan(11 * CAPACITY_PER_SECOND);
    assertThat(Math.max(successMicros.getMax(), refusalMicros.getMax())).isLessThan(100_000);
  }

  private void resetStatistics() {
    successMicros = new LongSummaryStatistics();
    refusalMicros = new LongSummaryStatistics();
  }

  private void failCall(Reply.Failure cause) {
    CompletableFuture<Object> result =
        Call.startAsync(
            loop,
            TransactionOptions.DEFAULT.withMaxAttempts(1),
            transaction -> CompletableFuture.failedFuture(new ProbeKvException(cause)),
            null,
            () -> {});
    runtime.runTurn();
    assertThat(result).isCompletedExceptionally();
  }

  private void offerLoad(int ratePerSecond, int durationMs) {
    long startMicros = runtime.nowMicros;
    long submittedCount = 0;
    while (runtime.nowMicros - startMicros < durationMs * 1000L) {
      runtime.nowMicros += 100;
      long dueCount = (runtime.nowMicros - startMicros) * ratePerSecond / 1_000_000;
      submitCalls((int) (dueCount - submittedCount));
      submittedCount = dueCount;
      runtime.runTurn();
    }
  }

  private void submitCalls(int callCount) {
    for (int i = 0; i < callCount; i++) {
      immediateRefusalCount += submitCall(runtime.nowMicros).isDone() ? 1 : 0;
    }
  }

  private CompletableFuture<Boolean> submitCall(long submittedMicros) {
    pendingCount++;
    CompletableFuture<Boolean> result =
        Call.startAsync(
            loop,
            TransactionOptions.DEFAULT,
            transaction -> {
              runtime.nowMicros += START_COST_MICROS;
              return CompletableFuture.completedFuture(true);
            },
            null,
            () -> pendingCount--);
    ClientThreads.runOnCompletion(
        result,
        (value, failure) -> {
          if (failure == null) {
            successMicros.accept(runtime.nowMicros - submittedMicros);
          } else if (failure instanceof ProbeKvException error
              && error.getCode() == ErrorCode.OVERLOADED) {
            refusalMicros.accept(runtime.nowMicros - submittedMicros);
          }
        });
    return result;
  }

  /** As in Netty, a task that is scheduled without a delay runs in the next turn. */
  private static final class ManualRuntime implements ClientRuntime {
    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private final Queue<Runnable> nextTurnTasks = new ArrayDeque<>();
    private final RandomGenerator random = new SplittableRandom(1);
    private final TreeMap<Long, Runnable> timersByDueMicros = new TreeMap<>();
    private boolean isInTurn;
    long nowMicros;

    void runTurn() {
      tasks.addAll(nextTurnTasks);
      nextTurnTasks.clear();
      tasks.addAll(timersByDueMicros.headMap(nowMicros).values());
      timersByDueMicros.headMap(nowMicros).clear();
      isInTurn = true;
      while (!tasks.isEmpty()) {
        tasks.remove().run();
      }
      isInTurn = false;
    }

    @Override
    public boolean isOnLoop() {
      return isInTurn;
    }

    @Override
    public void execute(Runnable task) {
      tasks.add(task);
    }

    @Override
    public void schedule(long delayMicros, Runnable task) {
      assertThat(delayMicros).isZero();
      nextTurnTasks.add(task);
    }

    @Override
    public Runnable startTimer(long delayMicros, Runnable task) {
      timersByDueMicros.put(nowMicros + delayMicros, task);
      return () -> timersByDueMicros.values().remove(task);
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
      return random;
    }

    @Override
    public Transport createTransport(
        String address, Handshake.Client handshake, Transport.Listener listener) {
      throw new UnsupportedOperationException("the calls send no request");
    }
  }
}
