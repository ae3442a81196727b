package io.probekv.server.standby;

import io.probekv.client.ProbeKvClient;
import io.probekv.client.internal.ShardControl;
import io.probekv.protocol.control.ShardRequest;
import io.probekv.protocol.control.ShardResult;
import io.probekv.protocol.control.StandbyControl;
import io.probekv.protocol.control.WriteMode;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Sets, checks and lifts the fence of one promotion on the primary. Each promotion has its own
 * owner id, because an owner that has been unfenced cannot fence again.
 */
final class SourceFence {
  /**
   * A check is valid for this long after its start, plus the duration of the previous call, which
   * estimates the round trip. It only makes an unfence cancel the promotion: the report of no loss
   * rests on another check, which starts after the promotion's commit.
   */
  private static final long MAX_CHECK_AGE_MICROS = 1_000_000;

  private final StandbyWorker worker;
  private final long ownerId;
  private final SourceTask fencing;
  private final SourceTask lifting;
  private long replacedOwnerId;
  private long fenceTimestamp;
  private boolean hasAllCommits;
  private long checkExpiryMicros = Long.MIN_VALUE;
  private long roundTripMicros;
  private @Nullable String refusal;

  SourceFence(StandbyWorker worker, long ownerId) {
    this.worker = worker;
    this.ownerId = ownerId;
    fencing = new SourceTask(worker);
    lifting = new SourceTask(worker);
  }

  long getOwnerId() {
    return ownerId;
  }

  SourceTask getFencing() {
    return fencing;
  }

  SourceTask getLifting() {
    return lifting;
  }

  /** Returns a timestamp after the primary's last commit, or 0 until it is fenced. */
  long getFenceTimestamp() {
    return fenceTimestamp;
  }

  /** Makes the next call set the fence again. */
  void discardTimestamp() {
    fenceTimestamp = 0;
  }

  /** Returns why this fence can never hold, or null. */
  @Nullable String findRefusal() {
    return refusal;
  }

  /** Returns whether the fence has held since the last commit that the standby has applied. */
  boolean isLossless() {
    return refusal == null && worker.transport.getNowMicros() < checkExpiryMicros;
  }

  /** Sets the fence, and afterwards checks that it holds. */
  void enforceFence(StandbyControl control) {
    // Another driver may have cancelled this promotion and later ones, and would not lift the
    // fence.
    if (refusal != null || !worker.hasCurrentControl()) {
      return;
    }
    if (control.hasAllCommits() && !hasAllCommits) {
      hasAllCommits = true;
      fencing.skipInterval();
    }
    boolean isCheck = fenceTimestamp != 0 || control.progress().fenceTimestamp() != 0;
    boolean isFinalCheck = hasAllCommits;
    long startMicros = worker.transport.getNowMicros();
    fencing.startIfDue(
        SourceTask.RETRY_INTERVAL_MICROS,
        createCall(isCheck ? new ShardRequest.GetState() : createSetting(WriteMode.Kind.FENCED)),
        results -> {
          checkExpiryMicros = Long.MIN_VALUE;
          requireFenced(results, isCheck);
          if (!isCheck) {
            fenceTimestamp = results.stream().mapToLong(ShardResult::timestamp).max().orElseThrow();
          } else if (isFinalCheck) {
            checkExpiryMicros = startMicros + roundTripMicros + MAX_CHECK_AGE_MICROS;
          }
          roundTripMicros = worker.transport.getNowMicros() - startMicros;
        });
  }

  /** Also disables this fence's delayed requests, and lifts the fences of earlier promotions. */
  void liftFence() {
    // A later promotion may have succeeded, and not yet replaced this fence.
    if (!worker.hasCurrentControl()) {
      return;
    }
    lifting.startUnlessDone(
        createCall(createSetting(WriteMode.Kind.READ_WRITE)),
        results -> {
          for (ShardResult result : results) {
            if (result.mode().kind() == WriteMode.Kind.FENCED && hasEarlierOwner(result.mode())) {
              replacedOwnerId = result.mode().ownerId();
              throw new IllegalStateException("the primary has the fence of an earlier promotion");
            }
          }
        });
  }

  private ShardRequest createSetting(WriteMode.Kind kind) {
    return new ShardRequest.SetWriteMode(WriteMode.of(kind, ownerId), replacedOwnerId);
  }

  private static Function<ProbeKvClient, CompletableFuture<List<ShardResult>>> createCall(
      ShardRequest request) {
    return client -> ShardControl.of(client).sendToAll(request, SourceTask.ATTEMPT_TIMEOUT);
  }

  private boolean hasEarlierOwner(WriteMode mode) {
    long number = mode.ownerId() - worker.standbyId;
    return number >= 0 && number < ownerId - worker.standbyId;
  }

  private void requireFenced(List<ShardResult> results, boolean isCheck) {
    boolean isPromoted = worker.getControl().isPromoted();
    // A fence would end the restore with partial data. A promoted standby has no other choice.
    if (!isPromoted
        && !isCheck
        && results.stream().allMatch(result -> result.mode().kind() == WriteMode.Kind.RESTORING)) {
      throw new IllegalStateException(
          "the promotion waits for the primary's incomplete restore; finish it, or end it with 'restore --cancel'");
    }
    for (ShardResult result : results) {
      WriteMode mode = result.mode();
      boolean isFenced = mode.kind() == WriteMode.Kind.FENCED;
      if (isFenced && mode.ownerId() == ownerId) {
        continue;
      }
      // A promoted standby replaces every other fence, because that fence's owner can lift it.
      if (isFenced && !hasEarlierOwner(mode) && (isCheck || !isPromoted)) {
        refusal = "another standby has fenced the primary, and may accept writes";
      } else if (isCheck || !mode.isRestricted()) {
        refusal = "the primary was unfenced";
      } else {
        replacedOwnerId = mode.ownerId();
      }
      throw new IllegalStateException("the primary is not fenced: " + mode.describeCluster());
    }
  }
}
