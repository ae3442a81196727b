package io.probekv.client.internal;

import io.probekv.client.ProbeKvException;
import io.probekv.client.internal.StandbyAdmin.PromotionMode;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.control.ShardRequest;
import io.probekv.protocol.control.ShardResult;
import io.probekv.protocol.control.StandbyControl;
import io.probekv.protocol.control.StandbyRequest;
import io.probekv.protocol.control.WriteMode;
import io.probekv.transport.ClientThreads;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Requests a standby's promotion, and waits for its outcome. */
final class StandbyPromoter {
  private static final long UNFENCE_TIMEOUT_MICROS = 2_000_000;

  private final ShardControl shards;
  private final StandbyCalls calls;

  StandbyPromoter(ShardControl shards, StandbyCalls calls) {
    this.shards = shards;
    this.calls = calls;
  }

  CompletableFuture<StandbyStatus> promote(PromotionMode mode) {
    return calls
        .fetchState()
        .thenCompose(
            state ->
                state.standby() == null && mode == PromotionMode.NO_FENCE
                    ? promoteOtherShards().thenApply(unused -> StandbyStatus.of(state))
                    : runPromotion(state, mode));
  }

  /** An accepted loss can remove the first shard's control, without which no driver runs. */
  private CompletableFuture<?> promoteOtherShards() {
    return shards
        .sendToAll(new ShardRequest.GetState(), StandbyCalls.TIMEOUT)
        .thenCompose(
            results -> {
              StandbyControl latest = findLatestControl(results);
              if (latest.isCopying()) {
                throw new IllegalStateException(
                    "the standby cannot be promoted, because its first copy is incomplete");
              }
              return makeWritable(
                  latest.withProgress(
                      latest.plan(),
                      latest.progress().withPhase(StandbyControl.Phase.DETACHED),
                      latest.rounds().abortOpen()));
            });
  }

  /** Considers only the controls of the standby whose write mode some shard has. */
  private static StandbyControl findLatestControl(List<ShardResult> results) {
    Set<Long> standbyIds =
        results.stream()
            .map(ShardResult::mode)
            .filter(mode -> mode.kind() == WriteMode.Kind.STANDBY)
            .map(WriteMode::ownerId)
            .collect(Collectors.toSet());
    return results.stream()
        .flatMap(result -> Stream.ofNullable(result.standby()))
        .filter(control -> standbyIds.contains(control.id()))
        .reduce((first, second) -> second.supersedes(first) ? second : first)
        .orElseThrow(() -> new IllegalStateException("the cluster is not a standby"));
  }

  private CompletableFuture<StandbyStatus> runPromotion(ShardResult initial, PromotionMode mode) {
    return requestPromotion(initial, mode)
        .thenCompose(
            requested ->
                calls.awaitState(
                    state -> {
                      StandbyControl control = Objects.requireNonNull(state.standby());
                      return control.isPromoted()
                          ? !control.checksFence()
                          : !control.isPromotionRequested();
                    }))
        .exceptionallyCompose(error -> CompletableFuture.failedFuture(describeInterruption(error)))
        .thenCompose(
            state ->
                Objects.requireNonNull(state.standby()).isPromoted()
                    ? finishPromotion(state, mode)
                    : reportCancellation());
  }

  /** The request is in the standby's log, or may be, so the promotion outlives the command. */
  private static Throwable describeInterruption(Throwable error) {
    return ClientThreads.unwrapFailure(error) instanceof ProbeKvException cause
            && cause.getCode() == ErrorCode.UNAVAILABLE
        ? new ProbeKvException(
            ErrorCode.UNAVAILABLE,
            cause.getDetail()
                + ". When the standby returns, it may still fence the primary and complete the promotion; see 'standby status'")
        : error;
  }

  private CompletableFuture<ShardResult> requestPromotion(ShardResult state, PromotionMode mode) {
    StandbyControl control = state.standby();
    StandbyStatus status = StandbyStatus.of(state);
    if (control == null || status.source() == null) {
      throw new IllegalStateException("the cluster is not a standby");
    }
    if (mode == PromotionMode.NO_FENCE) {
      return calls.configure(control.id(), "", StandbyControl.Goal.PROMOTE_WITHOUT_FENCE);
    }
    StandbyCalls.requireUnbroken(
        status, ", or promote this one with --no-fence and lose the later commits");
    return mode == PromotionMode.ALLOW_LOSS
        ? calls.configure(control.id(), "", StandbyControl.Goal.PROMOTE)
        : shards.sendToFirst(new StandbyRequest.Promote(control.id()), StandbyCalls.TIMEOUT);
  }

  private CompletableFuture<StandbyStatus> finishPromotion(ShardResult state, PromotionMode mode) {
    StandbyStatus status = StandbyStatus.of(state);
    StandbyControl control = Objects.requireNonNull(state.standby());
    StandbyControl.Promotion promotion = control.settings().promotion();
    if (mode == PromotionMode.LOSSLESS
        && promotion != null
        && promotion.state() == StandbyControl.Promotion.State.RUNNING
        && !promotion.failure().isEmpty()) {
      throw new IllegalStateException(
          "the cluster has been promoted and accepts writes, but " + promotion.failure());
    }
    if (mode == PromotionMode.LOSSLESS && !status.lossless()) {
      throw new IllegalStateException(
          "the cluster has been promoted with --allow-loss or --no-fence, and may lack commits; see 'standby status'");
    }
    return makeWritable(control).thenApply(unused -> status);
  }

  /** Also reaches a shard that an accepted loss has set back since the servers finished. */
  private CompletableFuture<?> makeWritable(StandbyControl promoted) {
    WriteMode standbyMode = WriteMode.of(WriteMode.Kind.STANDBY, promoted.id());
    return shards
        .sendToAll(new ShardRequest.GetState(), StandbyCalls.TIMEOUT)
        .thenCompose(
            results ->
                results.stream().anyMatch(result -> result.mode().equals(standbyMode))
                    ? shards.sendToAll(new StandbyRequest.Sync(promoted), StandbyCalls.TIMEOUT)
                    : CompletableFuture.completedFuture(results));
  }

  private CompletableFuture<StandbyStatus> reportCancellation() {
    long endMicros = shards.getTransport().getNowMicros() + UNFENCE_TIMEOUT_MICROS;
    return calls
        .awaitState(
            state ->
                !Objects.requireNonNull(state.standby()).liftsFence()
                    || shards.getTransport().getNowMicros() >= endMicros)
        .thenApply(
            state -> {
              throw new IllegalStateException(
                  describeCancellation(Objects.requireNonNull(state.standby())));
            });
  }

  private static String describeCancellation(StandbyControl control) {
    StandbyControl.Promotion promotion = control.settings().promotion();
    if (promotion == null) {
      return "the promotion was cancelled, and the primary may be fenced; see 'standby status' on both clusters. To try again, run 'upgrade finalize' first";
    }
    return "the promotion was cancelled, because "
        + promotion.failure()
        + ". The cluster is still a standby. "
        + (control.liftsFence()
            ? "If it has fenced the primary, it lifts the fence once it reaches it. "
            : "It has left no fence on the primary. ")
        + "To promote it and lose the commits that it lacks, use --allow-loss if the primary is down, or --no-fence";
  }
}
