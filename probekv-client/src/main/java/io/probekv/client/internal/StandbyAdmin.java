package io.probekv.client.internal;

import io.probekv.client.AsyncTransaction;
import io.probekv.client.ProbeKvClient;
import io.probekv.client.TransactionOptions;
import io.probekv.protocol.Key;
import io.probekv.protocol.ScanEntry;
import io.probekv.protocol.control.ShardRequest;
import io.probekv.protocol.control.ShardResult;
import io.probekv.protocol.control.StandbyControl;
import io.probekv.protocol.control.StandbyRequest;
import io.probekv.protocol.control.WriteMode;
import io.probekv.transport.ClientThreads;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The operations of {@code probekv standby}. The servers do the work, so each can be interrupted
 * and repeated.
 */
public final class StandbyAdmin {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final long POLL_INTERVAL_MICROS = 100_000;

  private static final long CATCH_UP_MARGIN_MICROS = 1_000_000;
  private static final long ADDRESS_TIMEOUT_MICROS = 12_000_000;
  private static final long RECONNECT_MICROS = 2_000_000;
  private static final long UNFENCE_TIMEOUT_MICROS = 2_000_000;

  /** Whether a promotion may lose commits. */
  public enum PromotionMode {
    /** Only with a fenced primary and all its commits. */
    LOSSLESS,
    /** Also without a primary that cannot answer. The servers fence it when it returns. */
    ALLOW_LOSS,
    /** At once, and the primary stays as it is. */
    NO_FENCE
  }

  private final ProbeKvClient client;
  private final ShardControl shards;
  private final Consumer<StandbyStatus> onProgress;

  /** {@code onProgress} gets each status that an operation reads while it waits. */
  public StandbyAdmin(ProbeKvClient client, Consumer<StandbyStatus> onProgress) {
    this.client = client;
    this.onProgress = onProgress;
    shards = ShardControl.of(client);
  }

  public CompletableFuture<StandbyStatus> fetchStatus() {
    return fetchState().thenApply(StandbyStatus::of);
  }

  /**
   * Makes the empty cluster follow {@code source}, or gives a standby those addresses. It completes
   * once the first copy has started.
   *
   * @param newId random and not 0; unused if an earlier call has chosen one
   */
  public CompletableFuture<StandbyStatus> start(String source, long newId) {
    return fetchState()
        .thenCompose(
            state -> {
              WriteMode mode = state.mode();
              boolean isStandby = mode.kind() == WriteMode.Kind.STANDBY;
              StandbyControl control = state.standby();
              if (isStandby && control != null && control.id() == mode.ownerId()) {
                return control.plan() == null || control.settings().source().equals(source)
                    ? connectSource(control.id(), source)
                    : replaceSource(control, source);
              }
              return (isStandby
                      ? claimCluster(newId)
                      : requireEmpty().thenCompose(unused -> claimCluster(newId)))
                  .thenCompose(id -> connectSource(id, source));
            });
  }

  private CompletableFuture<StandbyStatus> connectSource(long id, String source) {
    return configure(id, source, StandbyControl.Goal.FOLLOW)
        .thenCompose(this::publishFirstControl)
        .thenCompose(unused -> awaitConnection(id));
  }

  /** A shard refuses reads once it has the control, and the servers' workers need time to start. */
  private CompletableFuture<?> publishFirstControl(ShardResult state) {
    StandbyControl control = Objects.requireNonNull(state.standby());
    return control.plan() == null
        ? shards.sendToAll(new StandbyRequest.Sync(control), TIMEOUT)
        : CompletableFuture.completedFuture(state);
  }

  /** Proposes {@code source}, and withdraws it unless the servers reach the primary there. */
  private CompletableFuture<StandbyStatus> replaceSource(StandbyControl control, String source) {
    return configure(control.id(), source, StandbyControl.Goal.FOLLOW)
        .thenCompose(
            state ->
                source.equals(StandbyStatus.of(state).source())
                    ? verifyReplacedSource(control)
                    : awaitStatus(status -> source.equals(status.source()), ADDRESS_TIMEOUT_MICROS)
                        .thenCompose(
                            status ->
                                source.equals(status.source())
                                    ? CompletableFuture.completedFuture(status)
                                    : withdrawSource(control.id(), source, status.problems())));
  }

  /** Before cluster version 4 the servers use a new source at once, so only progress proves it. */
  private CompletableFuture<StandbyStatus> verifyReplacedSource(StandbyControl previous) {
    String source = previous.settings().source();
    return awaitStatus(status -> false, RECONNECT_MICROS)
        .thenCompose(
            first ->
                awaitStatus(status -> hasAdvanced(first, status), ADDRESS_TIMEOUT_MICROS)
                    .thenCompose(
                        last ->
                            hasAdvanced(first, last) || last.problems().isEmpty()
                                ? CompletableFuture.completedFuture(last)
                                : configure(previous.id(), source, StandbyControl.Goal.FOLLOW)
                                    .thenApply(
                                        state -> {
                                          throw createSourceError(source, last.problems());
                                        })));
  }

  private static boolean hasAdvanced(StandbyStatus first, StandbyStatus last) {
    return last.copiedPercent() != first.copiedPercent()
        || !Objects.equals(last.timestamp(), first.timestamp());
  }

  private static IllegalStateException createSourceError(
      @Nullable String keptSource, List<String> problems) {
    return new IllegalStateException(
        "the standby keeps the source "
            + keptSource
            + ", because its primary did not answer at the new one: "
            + String.join("; ", problems));
  }

  private CompletableFuture<StandbyStatus> withdrawSource(
      long id, String source, List<String> problems) {
    return configure(id, "", StandbyControl.Goal.FOLLOW)
        .thenApply(
            state -> {
              StandbyStatus status = StandbyStatus.of(state);
              if (source.equals(status.source())) {
                return status;
              }
              throw createSourceError(status.source(), problems);
            });
  }

  /** Completes once the standby has the commits up to shortly after its first copy or this call. */
  public CompletableFuture<StandbyStatus> awaitCatchUp() {
    return awaitTimestamp(0)
        .thenCompose(
            status ->
                awaitTimestamp(
                    Objects.requireNonNullElse(status.timestamp(), 0L)
                        + 1000 * Objects.requireNonNullElse(status.lagMs(), 0L)
                        + CATCH_UP_MARGIN_MICROS));
  }

  private CompletableFuture<StandbyStatus> awaitTimestamp(long timestamp) {
    return awaitStatus(
            status ->
                status.state() != StandbyStatus.State.COPYING
                    && (status.state() != StandbyStatus.State.FOLLOWING
                        || Objects.requireNonNull(status.timestamp()) >= timestamp))
        .thenApply(status -> requireUnbroken(status, ""));
  }

  /**
   * Completes once every shard accepts writes. If the servers cancel the promotion, it fails with
   * {@link IllegalStateException}, and the cluster is still a standby.
   */
  public CompletableFuture<StandbyStatus> promote(PromotionMode mode) {
    return fetchState()
        .thenCompose(state -> requestPromotion(state, mode))
        .thenCompose(
            requested ->
                awaitState(
                    state -> {
                      StandbyControl control = Objects.requireNonNull(state.standby());
                      return control.isPromoted()
                          ? !control.checksFence()
                          : !control.isPromotionRequested();
                    }))
        .thenCompose(
            state ->
                Objects.requireNonNull(state.standby()).isPromoted()
                    ? finishPromotion(state, mode)
                    : reportCancellation());
  }

  private CompletableFuture<ShardResult> requestPromotion(ShardResult state, PromotionMode mode) {
    StandbyControl control = state.standby();
    StandbyStatus status = StandbyStatus.of(state);
    if (control == null || status.source() == null) {
      throw new IllegalStateException("the cluster is not a standby");
    }
    if (mode == PromotionMode.NO_FENCE) {
      return configure(control.id(), "", StandbyControl.Goal.PROMOTE_WITHOUT_FENCE);
    }
    requireUnbroken(status, ", or promote this one with --no-fence and lose the later commits");
    return mode == PromotionMode.ALLOW_LOSS
        ? configure(control.id(), "", StandbyControl.Goal.PROMOTE)
        : shards.sendToFirst(new StandbyRequest.Promote(control.id()), TIMEOUT);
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
          "the cluster was promoted earlier and accepts writes, but " + promotion.failure());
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
        .sendToAll(new ShardRequest.GetState(), TIMEOUT)
        .thenCompose(
            results ->
                results.stream().anyMatch(result -> result.mode().equals(standbyMode))
                    ? shards.sendToAll(new StandbyRequest.Sync(promoted), TIMEOUT)
                    : CompletableFuture.completedFuture(results));
  }

  private CompletableFuture<StandbyStatus> reportCancellation() {
    long endMicros = shards.getTransport().getNowMicros() + UNFENCE_TIMEOUT_MICROS;
    return awaitState(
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

  /** Lets a fenced primary accept writes again. That cancels a running promotion. */
  public CompletableFuture<Boolean> unfence() {
    return shards
        .sendToAll(new ShardRequest.GetState(), TIMEOUT)
        .thenCompose(
            results ->
                results.stream()
                    .map(ShardResult::mode)
                    .filter(mode -> mode.kind() == WriteMode.Kind.FENCED)
                    .findAny()
                    .map(mode -> releaseMode(mode.ownerId()).thenCompose(unused -> unfence()))
                    .map(rest -> rest.thenApply(unused -> true))
                    .orElse(CompletableFuture.completedFuture(false)));
  }

  private CompletableFuture<ShardResult> fetchState() {
    return shards.sendToFirst(new ShardRequest.GetState(), TIMEOUT);
  }

  private CompletableFuture<ShardResult> configure(
      long id, String source, StandbyControl.Goal goal) {
    return shards.sendToFirst(
        new StandbyRequest.Configure(id, new StandbyControl.Settings(source, goal)), TIMEOUT);
  }

  /** Stops all writes, checks that none preceded that, and returns the standby's id. */
  private CompletableFuture<Long> claimCluster(long newId) {
    return shards
        .sendToFirst(createClaim(newId), TIMEOUT)
        .thenCompose(
            first -> {
              long id = requireStandby(first.mode()).ownerId();
              return shards
                  .sendToAll(createClaim(id), TIMEOUT)
                  .thenAccept(results -> results.forEach(result -> requireStandby(result.mode())))
                  .thenCompose(unused -> requireEmpty())
                  .thenApply(unused -> id)
                  .exceptionallyCompose(error -> releaseIfRefused(id, error));
            });
  }

  /** After any other failure, a repeat of the command continues. */
  private CompletableFuture<Long> releaseIfRefused(long id, Throwable error) {
    CompletableFuture<Long> failure = CompletableFuture.failedFuture(error);
    return ClientThreads.unwrapFailure(error) instanceof IllegalStateException
        ? releaseMode(id).thenCompose(unused -> failure)
        : failure;
  }

  private static ShardRequest createClaim(long id) {
    return new ShardRequest.SetWriteMode(WriteMode.of(WriteMode.Kind.STANDBY, id), 0);
  }

  private static WriteMode requireStandby(WriteMode mode) {
    if (mode.kind() != WriteMode.Kind.STANDBY) {
      throw new IllegalStateException("cannot start a standby: " + mode.describeCluster());
    }
    return mode;
  }

  private CompletableFuture<List<ShardResult>> releaseMode(long ownerId) {
    return shards.sendToAll(
        new ShardRequest.SetWriteMode(WriteMode.of(WriteMode.Kind.READ_WRITE, ownerId), 0),
        TIMEOUT);
  }

  private CompletableFuture<Boolean> requireEmpty() {
    return client
        .runTransactionAsync(
            TransactionOptions.READ_ONLY, transaction -> findFirstEntry(transaction, new byte[0]))
        .thenApply(
            entries -> {
              if (!entries.isEmpty()) {
                throw new IllegalStateException(
                    "a standby must start empty, but the cluster has key " + entries.get(0).key());
              }
              return true;
            });
  }

  private static CompletableFuture<List<ScanEntry>> findFirstEntry(
      AsyncTransaction transaction, byte[] cursor) {
    return transaction
        .scanPage(Key.of(""), cursor, 1)
        .thenCompose(
            page ->
                page.entries().isEmpty() && page.nextCursor() != null
                    ? findFirstEntry(transaction, page.nextCursor())
                    : CompletableFuture.completedFuture(page.entries()));
  }

  /** If the servers cannot use the source, the cluster becomes an ordinary empty one again. */
  private CompletableFuture<StandbyStatus> awaitConnection(long id) {
    return awaitStatus(
            status ->
                status.state() != StandbyStatus.State.CONNECTING || !status.problems().isEmpty())
        .thenCompose(
            status -> {
              if (status.state() == StandbyStatus.State.PRIMARY) {
                throw new IllegalStateException("another command has cancelled the start");
              }
              if (status.state() != StandbyStatus.State.CONNECTING) {
                return CompletableFuture.completedFuture(status);
              }
              return configure(id, "", StandbyControl.Goal.PROMOTE_WITHOUT_FENCE)
                  .thenCompose(state -> awaitWritable())
                  .thenCompose(
                      unused ->
                          CompletableFuture.failedFuture(
                              new IllegalStateException(
                                  "the servers cannot follow the source: "
                                      + status.problems().get(0))));
            });
  }

  private static StandbyStatus requireUnbroken(StandbyStatus status, String remedy) {
    if (status.state() == StandbyStatus.State.BROKEN) {
      throw new IllegalStateException(String.join("; ", status.problems()) + remedy);
    }
    return status;
  }

  private CompletableFuture<StandbyStatus> awaitStatus(Predicate<StandbyStatus> isReached) {
    return awaitState(state -> isReached.test(StandbyStatus.of(state)))
        .thenApply(StandbyStatus::of);
  }

  /** Returns the last status, also after {@code timeoutMicros}. */
  private CompletableFuture<StandbyStatus> awaitStatus(
      Predicate<StandbyStatus> isReached, long timeoutMicros) {
    long endMicros = shards.getTransport().getNowMicros() + timeoutMicros;
    return awaitStatus(
        status -> isReached.test(status) || shards.getTransport().getNowMicros() >= endMicros);
  }

  private CompletableFuture<ShardResult> awaitState(Predicate<ShardResult> isReached) {
    return pollUntil(
        this::fetchState,
        state -> {
          onProgress.accept(StandbyStatus.of(state));
          return isReached.test(state);
        });
  }

  private CompletableFuture<List<ShardResult>> awaitWritable() {
    return pollUntil(
        () -> shards.sendToAll(new ShardRequest.GetState(), TIMEOUT),
        results ->
            results.stream().allMatch(result -> result.mode().kind() != WriteMode.Kind.STANDBY));
  }

  private <T> CompletableFuture<T> pollUntil(
      Supplier<CompletableFuture<T>> fetch, Predicate<T> isReached) {
    CompletableFuture<T> result = new CompletableFuture<>();
    pollOnce(fetch, isReached, result);
    return result;
  }

  private <T> void pollOnce(
      Supplier<CompletableFuture<T>> fetch, Predicate<T> isReached, CompletableFuture<T> result) {
    FeedTransport transport = shards.getTransport();
    Runnable repeat = () -> pollOnce(fetch, isReached, result);
    var unused =
        fetch
            .get()
            .thenAccept(
                value -> {
                  if (isReached.test(value)) {
                    result.complete(value);
                  } else {
                    transport.execute(() -> transport.schedule(POLL_INTERVAL_MICROS, repeat));
                  }
                })
            .whenComplete(
                (value, error) -> {
                  if (error != null) {
                    result.completeExceptionally(error);
                  }
                });
  }
}
