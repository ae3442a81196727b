package io.probekv.server.standby;

import io.probekv.client.ProbeKvClient;
import io.probekv.client.internal.FeedTransport;
import io.probekv.client.internal.ShardControl;
import io.probekv.protocol.Printable;
import io.probekv.protocol.control.ShardResult;
import io.probekv.protocol.control.StandbyControl;
import io.probekv.protocol.control.StandbyRequest;
import io.probekv.transport.ClientThreads;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Repeats a step on the loop of the local client, and reports to the first shard, which answers
 * with the standby's control.
 */
abstract class StandbyWorker {
  static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(10);

  private static final Logger LOG = LoggerFactory.getLogger(StandbyWorker.class);
  private static final long REPORT_INTERVAL_MICROS = 500_000;
  private static final long MAX_CONTROL_AGE_MICROS = 2_000_000;
  private static final long RETRY_DELAY_MICROS = 500_000;
  private static final long LOG_INTERVAL_MICROS = 60_000_000;
  private static final int MAX_PROBLEM_LENGTH = 1000;

  /** An answer of the first shard, and the monotonic time of its arrival. */
  private record Answer(ShardResult result, StandbyControl control, long receivedMicros) {}

  final ShardControl shards;
  final FeedTransport transport;
  final long standbyId;
  final int partitionIndex;
  private final WorkerAssignment assignment;
  private final SourceConnection source;
  private volatile @Nullable Answer answer;
  private @Nullable Throwable stepError;
  private long nextLogMicros = Long.MIN_VALUE;
  private boolean isStopped;
  private boolean hasProgressed;

  StandbyWorker(ShardControl shards, SourceConnection source, WorkerAssignment assignment) {
    this.shards = shards;
    this.source = source;
    this.assignment = assignment;
    standbyId = assignment.standbyId();
    partitionIndex = assignment.partitionIndex();
    transport = shards.getTransport();
  }

  /** Does some work, and returns the delay before the next step, in microseconds. */
  abstract CompletableFuture<Long> runStep();

  /** Releases what the steps hold, after one has failed and at the end. */
  void discardState() {}

  int getCopiedCount() {
    return 0;
  }

  long getStagedTimestamp() {
    return 0;
  }

  /** Returns why the worker makes no progress although its steps succeed, or null. */
  abstract @Nullable Throwable findDelayCause();

  /** Returns whether its requests to the primary fail although its steps succeed. */
  abstract boolean hasFailingSource();

  final boolean isSpare() {
    return assignment.isSpare();
  }

  /** Returns false if the first shard prefers the report of another server's worker. */
  final boolean isReportedWorker() {
    return getReports().stream()
        .filter(report -> report.partitionIndex() == partitionIndex)
        .allMatch(report -> report.spareServerId() == assignment.spareServerId());
  }

  final boolean isBroken() {
    return getReports().stream().anyMatch(StandbyRequest.Report::isFatal);
  }

  final boolean hasSourceInput() {
    return source.hasRecentInput();
  }

  final void start() {
    transport.schedule(0, this::reportPeriodically);
    transport.schedule(0, () -> continueWith(sendReport()));
  }

  final void stop() {
    isStopped = true;
    discardState();
  }

  final boolean isStopped() {
    return isStopped || transport.isClosed();
  }

  /** Any thread may call it. It is 0 while the first copy can make progress. */
  final long computeLagMicros() {
    return answer == null || (getControl().isCopying() && !isBroken())
        ? 0
        : getControl().computeLagMicros(estimateClusterTime());
  }

  final StandbyControl getControl() {
    return Objects.requireNonNull(answer).control();
  }

  /** Returns false if the first shard has not answered lately. */
  final boolean hasCurrentControl() {
    return answer != null
        && transport.getNowMicros() - answer.receivedMicros() < MAX_CONTROL_AGE_MICROS;
  }

  final List<StandbyRequest.Report> getReports() {
    return Objects.requireNonNull(answer).result().reports();
  }

  final long estimateClusterTime() {
    Answer last = Objects.requireNonNull(answer);
    return last.result().timestamp() + transport.getNowMicros() - last.receivedMicros();
  }

  /** Calls the primary. The result completes on this worker's loop. */
  final <T> CompletableFuture<T> callSource(Function<ProbeKvClient, CompletableFuture<T>> call) {
    if (isStopped()) {
      return CompletableFuture.failedFuture(new CancellationException("the worker has stopped"));
    }
    return moveToLoop(source.getClient(getControl()).thenCompose(call));
  }

  /** Like {@link #callSource}, at the proposed source. */
  final <T> CompletableFuture<T> callProposedSource(
      Function<ProbeKvClient, CompletableFuture<T>> call) {
    return moveToLoop(source.callProposedSource(getControl(), call));
  }

  final <T> CompletableFuture<T> moveToLoop(CompletableFuture<T> future) {
    return future.whenCompleteAsync((result, error) -> {}, transport::execute);
  }

  /** Sends {@code request} to the first shard, and takes its answer. */
  final CompletableFuture<Long> sendToFirst(StandbyRequest request) {
    return shards
        .sendToFirst(request, REQUEST_TIMEOUT)
        .thenApply(
            result -> {
              StandbyControl control = Objects.requireNonNull(result.standby());
              if (answer == null || control.version() >= getControl().version()) {
                answer = new Answer(result, control, transport.getNowMicros());
              }
              return 0L;
            });
  }

  final CompletableFuture<Long> sendReport() {
    Throwable error = stepError != null ? stepError : findDelayCause();
    Throwable cause = error == null ? null : ClientThreads.unwrapFailure(error);
    String problem = cause == null ? "" : describeError(cause);
    if (cause != null && transport.getNowMicros() >= nextLogMicros) {
      nextLogMicros = transport.getNowMicros() + LOG_INTERVAL_MICROS;
      LOG.warn("The standby waits: {}", Printable.escapeText(problem));
    }
    boolean isFatal = cause instanceof StandbyBrokenException;
    boolean isFailing = stepError != null || hasFailingSource() || (isSpare() && !hasProgressed);
    return sendToFirst(
        new StandbyRequest.Report(
            standbyId,
            partitionIndex,
            getCopiedCount(),
            getStagedTimestamp(),
            problem,
            isFatal,
            assignment.spareServerId(),
            isFailing && !isFatal,
            hasSourceInput()));
  }

  private static String describeError(Throwable cause) {
    return truncateProblem(Objects.requireNonNullElse(cause.getMessage(), cause.toString()));
  }

  static String truncateProblem(String text) {
    return Printable.truncateText(text, MAX_PROBLEM_LENGTH);
  }

  /** Keeps a report current while a step waits. */
  private void reportPeriodically() {
    if (!isStopped()) {
      var unused =
          sendReport()
              .whenComplete(
                  (delay, error) ->
                      transport.schedule(REPORT_INTERVAL_MICROS, this::reportPeriodically));
    }
  }

  private void continueWith(CompletableFuture<Long> step) {
    var unused =
        step.whenComplete(
            (delayMicros, error) -> {
              if (error != null || isStopped()) {
                discardState();
              }
              if (error == null) {
                transport.schedule(delayMicros, this::startStep);
              } else {
                stepError = error;
                transport.schedule(RETRY_DELAY_MICROS, this::restartSteps);
              }
            });
  }

  private void restartSteps() {
    if (!isStopped()) {
      continueWith(sendReport());
    }
  }

  private void startStep() {
    if (!isStopped()) {
      continueWith(CompletableFuture.completedFuture(0L).thenCompose(unused -> runStep()));
    }
  }

  /** Records that a step has achieved something, so the last failure no longer matters. */
  final void clearError() {
    stepError = null;
    hasProgressed = true;
  }
}
