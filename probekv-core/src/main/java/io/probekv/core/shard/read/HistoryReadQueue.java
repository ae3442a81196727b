package io.probekv.core.shard.read;

import io.micrometer.core.instrument.Counter;
import io.probekv.core.shard.data.ShardData;
import io.probekv.core.shard.environment.LeaderComponent;
import io.probekv.core.shard.environment.ShardEnvironment;
import io.probekv.core.shard.leader.LeaderContext;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.peer.ShardMessage;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;

/** Keeps a leader's reads of version history within its loop's budget of visited versions. */
public final class HistoryReadQueue implements LeaderComponent {
  private static final int MAX_DEFERRED_READS = 1024;

  /** After 10 s without an answer, the coordinator would report the shard as unreachable. */
  private static final long TIMEOUT_MS = 8000;

  private record DeferredRead(ShardMessage.Call call, Runnable retry, long deadlineMs) {}

  private final ShardEnvironment environment;
  private final ShardData data;
  private final Map<CallId, DeferredRead> deferredReads = new LinkedHashMap<>();
  private final Counter visitedVersionCounter;

  public HistoryReadQueue(LeaderContext context) {
    environment = context.environment;
    data = context.state.getData();
    visitedVersionCounter = context.loop.getMeters().counter("probekv.cache.versions.visited");
  }

  /**
   * Runs and charges {@code read}. If the budget is spent and the read {@code isExpensive}, it
   * instead runs {@code retry} in a later tick, or rejects {@code call}.
   */
  void runOrDefer(
      ShardMessage.Call call, BooleanSupplier isExpensive, Runnable read, Runnable retry) {
    CallId callId = new CallId(call.txnId(), call.waitId());
    if (!deferredReads.isEmpty() && deferredReads.containsKey(callId)) {
      return;
    }
    if (environment.readBudget.canVisitVersions() || !isExpensive.getAsBoolean()) {
      long startCount = data.getVisitedVersionCount();
      read.run();
      long versionCount = data.getVisitedVersionCount() - startCount;
      environment.readBudget.chargeVersions(versionCount);
      visitedVersionCounter.increment((double) versionCount);
    } else if (deferredReads.size() < MAX_DEFERRED_READS) {
      deferredReads.put(
          callId, new DeferredRead(call, retry, environment.loop.getMonotonicMs() + TIMEOUT_MS));
    } else {
      environment.rejectCall(
          call,
          ErrorCode.OVERLOADED,
          "has the limit of " + MAX_DEFERRED_READS + " waiting reads of old snapshots");
    }
  }

  @Override
  public void tick() {
    while (!deferredReads.isEmpty() && environment.readBudget.canVisitVersions()) {
      Objects.requireNonNull(deferredReads.remove(deferredReads.keySet().iterator().next()))
          .retry()
          .run();
    }
    for (Iterator<DeferredRead> reads = deferredReads.values().iterator(); reads.hasNext(); ) {
      DeferredRead read = reads.next();
      if (read.deadlineMs() > environment.loop.getMonotonicMs()) {
        return;
      }
      reads.remove();
      environment.rejectCall(
          read.call(),
          ErrorCode.OVERLOADED,
          "was busy with other reads of old snapshots for " + TIMEOUT_MS + " ms");
    }
  }
}
