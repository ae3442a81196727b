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
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The operations of {@code probekv standby}. The servers do the work, so each can be interrupted
 * and repeated.
 */
public final class StandbyAdmin {
  private static final long CATCH_UP_MARGIN_MICROS = 1_000_000;
  private static final long ADDRESS_TIMEOUT_MICROS = 12_000_000;
  private static final long RECONNECT_MICROS = 2_000_000;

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
  private final StandbyCalls calls;

  /** {@code onProgress} gets each status that an operation reads while it waits. */
  public StandbyAdmin(ProbeKvClient client, Consumer<StandbyStatus> onProgress) {
    this.client = client;
    shards = ShardControl.of(client);
    calls = new StandbyCalls(shards, onProgress);
  }

  public CompletableFuture<StandbyStatus> fetchStatus() {
    return calls.fetchState().thenApply(StandbyStatus::of);
  }

  /**
   * Makes the empty cluster follow {@code source}, or gives a standby those addresses. It completes
   * once the first copy has started.
   *
   * @param newId random and not 0; unused if an earlier call has chosen one
   */
  public CompletableFuture<StandbyStatus> start(String source, long newId) {
    return calls
        .fetchState()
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
    return calls
        .configure(id, source, StandbyControl.Goal.FOLLOW)
        .thenCompose(this::publishFirstControl)
        .thenCompose(unused -> awaitConnection(id));
  }

  /** A shard refuses reads once it has the control, and the servers' workers need time to start. */
  private CompletableFuture<?> publishFirstControl(ShardResult state) {
    StandbyControl control = Objects.requireNonNull(state.standby());
    return control.plan() == null
        ? shards.sendToAll(new StandbyRequest.Sync(control), StandbyCalls.TIMEOUT)
        : CompletableFuture.completedFuture(state);
  }

  /** Proposes {@code source}, and withdraws it unless the servers reach the primary there. */
  private CompletableFuture<StandbyStatus> replaceSource(StandbyControl control, String source) {
    return calls
        .configure(control.id(), source, StandbyControl.Goal.FOLLOW)
        .thenCompose(
            state ->
                source.equals(StandbyStatus.of(state).source())
                    ? verifyReplacedSource(control)
                    : calls
                        .awaitStatus(
                            status -> source.equals(status.source()), ADDRESS_TIMEOUT_MICROS)
                        .thenCompose(
                            status ->
                                source.equals(status.source())
                                    ? CompletableFuture.completedFuture(status)
                                    : withdrawSource(control.id(), source, status.problems())));
  }

  /** Before cluster version 4 the servers use a new source at once, so only progress proves it. */
  private CompletableFuture<StandbyStatus> verifyReplacedSource(StandbyControl previous) {
    String source = previous.settings().source();
    return calls
        .awaitStatus(status -> false, RECONNECT_MICROS)
        .thenCompose(
            first ->
                calls
                    .awaitStatus(status -> hasAdvanced(first, status), ADDRESS_TIMEOUT_MICROS)
                    .thenCompose(
                        last ->
                            hasAdvanced(first, last) || last.problems().isEmpty()
                                ? CompletableFuture.completedFuture(last)
                                : calls
                                    .configure(previous.id(), source, StandbyControl.Goal.FOLLOW)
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
    return calls
        .configure(id, "", StandbyControl.Goal.FOLLOW)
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
    return calls
        .awaitStatus(
            status ->
                status.state() != StandbyStatus.State.COPYING
                    && (status.state() != StandbyStatus.State.FOLLOWING
                        || Objects.requireNonNull(status.timestamp()) >= timestamp))
        .thenApply(status -> StandbyCalls.requireUnbroken(status, ""));
  }

  /**
   * Completes once every shard accepts writes. If the servers cancel the promotion, it fails with
   * {@link IllegalStateException}, and the cluster is still a standby.
   */
  public CompletableFuture<StandbyStatus> promote(PromotionMode mode) {
    return new StandbyPromoter(shards, calls).promote(mode);
  }

  /** Lets a fenced primary accept writes again. That cancels a running promotion. */
  public CompletableFuture<Boolean> unfence() {
    return shards
        .sendToAll(new ShardRequest.GetState(), StandbyCalls.TIMEOUT)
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

  /** Stops all writes, checks that none preceded that, and returns the standby's id. */
  private CompletableFuture<Long> claimCluster(long newId) {
    return shards
        .sendToFirst(createClaim(newId), StandbyCalls.TIMEOUT)
        .thenCompose(
            first -> {
              long id = requireStandby(first.mode()).ownerId();
              return shards
                  .sendToAll(createClaim(id), StandbyCalls.TIMEOUT)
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
        StandbyCalls.TIMEOUT);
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
    return calls
        .awaitStatus(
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
              return calls
                  .configure(id, "", StandbyControl.Goal.PROMOTE_WITHOUT_FENCE)
                  .thenCompose(state -> calls.awaitWritable())
                  .thenCompose(
                      unused ->
                          CompletableFuture.failedFuture(
                              new IllegalStateException(
                                  "the servers cannot follow the source: "
                                      + status.problems().get(0))));
            });
  }
}
