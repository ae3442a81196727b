package io.probekv.core.txn;

import io.probekv.core.runtime.HybridClock;
import io.probekv.core.runtime.Interval;
import io.probekv.core.runtime.Loop;
import io.probekv.core.runtime.ShardBroadcast;
import io.probekv.core.runtime.ShardRouter;
import io.probekv.protocol.peer.CoordinatorMessage;
import io.probekv.protocol.peer.ShardMessage;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;

/**
 * A coordinator's knowledge of which shards answer. It searches for the leader of a silent shard
 * with one small message per replica, however many calls wait for it.
 */
final class ShardLinks {
  /** A shard that is silent for this long is searched for, and gets no new prepare. */
  private static final long SUSPECT_AFTER_MS = 300;

  private static final long SEARCH_PERIOD_MS = 50;

  /**
   * Searches back off, because every coordinator searches at once for a hot shard that is merely
   * slow.
   */
  private static final long MIN_BACKOFF_LIMIT_MS = 500;

  // This server is not cut off if at least this many shards answered in the last period, and this
  // many for each silent one.
  private static final int MIN_ANSWERED_SHARD_COUNT = 32;
  private static final int ANSWERED_SHARDS_PER_SILENCE = 4;
  private static final long ANSWER_PERIOD_MS = 400;

  /** Calls to a shard that is silent for this long fail. It exceeds the duration of an election. */
  private static final long UNAVAILABLE_AFTER_MS = 2000;

  /** Well below the age of a shard's floor, which a start timestamp must not fall behind. */
  private static final long MAX_CLOCK_AGE_MS = 5000;

  private static final long DISK_FULL_RETRY_MS = 1000;
  private static final long NEVER = Long.MIN_VALUE / 2;

  private static final class Silence {
    final long sinceMs;
    final long suspectedFromMs;
    long nextSearchMs;

    Silence(long sinceMs, long congestionMs) {
      this.sinceMs = sinceMs;
      this.suspectedFromMs = sinceMs + congestionMs + SUSPECT_AFTER_MS;
      this.nextSearchMs = sinceMs + congestionMs + SUSPECT_AFTER_MS / 2;
    }
  }

  private final Loop loop;
  private final ShardRouter router;
  private final HybridClock clock;

  /** The shards that were called after their last answer. */
  private final Int2ObjectOpenHashMap<Silence> silences = new Int2ObjectOpenHashMap<>();

  private final Int2LongOpenHashMap diskFullUntilMs = new Int2LongOpenHashMap();
  private final Int2LongOpenHashMap delayMicrosByShard = new Int2LongOpenHashMap();
  private final IntOpenHashSet answeredShardIds = new IntOpenHashSet();
  private final Interval answerInterval = new Interval(ANSWER_PERIOD_MS);
  private boolean mayBeCutOff = true;
  private long runningMs;
  private long clockObservedMs = NEVER;

  ShardLinks(Loop loop, ShardRouter router, HybridClock clock) {
    this.loop = loop;
    this.router = router;
    this.clock = clock;
  }

  /**
   * Returns a time that advances only with ticks, so that a pause of this server is not taken for
   * silence.
   */
  long getRunningMs() {
    return runningMs;
  }

  void recordCall(int shardId) {
    getSilence(shardId);
  }

  /**
   * Takes the queueing delay of the shard's loop. The longer it is, the later a silence counts as a
   * failure.
   */
  void recordDelay(int shardId, long delayMicros) {
    delayMicrosByShard.put(shardId, delayMicros);
  }

  void recordAnswer(int shardId) {
    silences.remove(shardId);
    answeredShardIds.add(shardId);
  }

  /** Returns whether this server's own network may be the cause of a shard's silence. */
  boolean mayBeCutOff() {
    return mayBeCutOff;
  }

  /** Searches for the leader of {@code shardId} now, unless a search has just been sent. */
  void findLeader(int shardId) {
    Silence silence = getSilence(shardId);
    if (silence.nextSearchMs > runningMs + SEARCH_PERIOD_MS && !isSuspected(shardId)) {
      sendSearch(shardId, silence);
    }
  }

  boolean isDiskFull(int shardId) {
    return !diskFullUntilMs.isEmpty() && runningMs < diskFullUntilMs.get(shardId);
  }

  boolean isSuspected(int shardId) {
    Silence silence = silences.get(shardId);
    return silence != null && runningMs >= silence.suspectedFromMs;
  }

  boolean isUnavailable(int shardId) {
    return getSilentMs(shardId) >= UNAVAILABLE_AFTER_MS;
  }

  void observeShardClock(long timestamp) {
    clock.observeTimestamp(timestamp);
    clockObservedMs = loop.getMonotonicMs();
  }

  /**
   * Returns whether the clock has recently followed a shard's, whatever this server's wall clock
   * says.
   */
  boolean isClockCurrent() {
    return loop.getMonotonicMs() - clockObservedMs < MAX_CLOCK_AGE_MS;
  }

  /** Returns whether {@code message} may let waiting transactions continue. */
  boolean handleLocation(int senderId, CoordinatorMessage.ShardLocation message) {
    int shardId = message.shardId();
    boolean enablesProgress = !isClockCurrent();
    observeShardClock(message.timestamp());
    switch (message.location()) {
      case LEADER -> {
        enablesProgress |= isSuspected(shardId) || router.getLeader(shardId) != senderId;
        router.recordLeader(shardId, senderId);
        recordAnswer(shardId);
      }
      case FOLLOWER -> {
        // The hint may be stale, or name a server that the map lacks, so the server itself is
        // asked.
        if (message.leaderId() != 0
            && message.leaderId() != senderId
            && message.leaderId() != router.getLeader(shardId)) {
          loop.send(message.leaderId(), new ShardMessage.FindLeader(shardId, loop.getLoopIndex()));
        }
      }
      case DISK_FULL -> diskFullUntilMs.put(shardId, runningMs + DISK_FULL_RETRY_MS);
      case MOVED -> router.refreshShard(shardId, senderId);
    }
    return enablesProgress;
  }

  void tick(long elapsedMs) {
    runningMs += elapsedMs;
    if (answerInterval.tryStart(runningMs)) {
      long suspectedCount = silences.keySet().intStream().filter(this::isSuspected).count();
      mayBeCutOff =
          answeredShardIds.size()
              < Math.max(MIN_ANSWERED_SHARD_COUNT, ANSWERED_SHARDS_PER_SILENCE * suspectedCount);
      answeredShardIds.clear();
    }
    silences
        .int2ObjectEntrySet()
        .fastForEach(
            entry -> {
              if (runningMs >= entry.getValue().nextSearchMs) {
                sendSearch(entry.getIntKey(), entry.getValue());
              }
            });
  }

  private void sendSearch(int shardId, Silence silence) {
    long maxPeriodMs =
        ShardBroadcast.computeBackoffLimitMs(
            MIN_BACKOFF_LIMIT_MS, router.getClusterMap().servers().size());
    silence.nextSearchMs =
        runningMs + Math.min(maxPeriodMs, SEARCH_PERIOD_MS + getSilentMs(shardId) / 3);
    ShardBroadcast.sendToReplicas(
        loop, router, new ShardMessage.FindLeader(shardId, loop.getLoopIndex()));
  }

  private Silence getSilence(int shardId) {
    Silence silence = silences.get(shardId);
    if (silence == null) {
      silence =
          new Silence(
              runningMs,
              Loop.computeCongestionAllowanceMs(
                  Math.max(loop.getQueueingDelayMicros(), delayMicrosByShard.get(shardId))));
      silences.put(shardId, silence);
    }
    return silence;
  }

  private long getSilentMs(int shardId) {
    Silence silence = silences.get(shardId);
    return silence == null ? 0 : runningMs - silence.sinceMs;
  }
}
