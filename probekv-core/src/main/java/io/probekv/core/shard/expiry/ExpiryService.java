package io.probekv.core.shard.expiry;

import io.probekv.core.expiry.ExpiryCutoff;
import io.probekv.core.shard.environment.CommandLog;
import io.probekv.core.shard.environment.LeaderComponent;
import io.probekv.core.shard.environment.ShardEnvironment;
import io.probekv.core.shard.state.ShardCommand;
import io.probekv.core.shard.state.ShardState;
import io.probekv.core.storage.StoredValues;
import io.probekv.protocol.Key;
import io.probekv.protocol.Limits;
import io.probekv.protocol.TxnId;
import io.probekv.protocol.wire.ClusterVersions;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Expires a leader's keys by logging {@link ExpiryCutoff}s. A cutoff is ordered like a transaction
 * that deletes them, and it skips the values that a lock holder has read.
 *
 * <p>Lock holders use the last proposed cutoff without waiting, because their prepare or the
 * confirmation of their locks follows it in the log. See journal/decisions/shard-time.md.
 */
public final class ExpiryService implements LeaderComponent {
  /**
   * Bounds how late expiry is for a snapshot whose timestamp another shard chose, and for how long
   * a follower keeps a reading of the shard time that reached it late.
   */
  private static final long CUTOFF_PERIOD_MS = 100;

  private static final long MAX_OVERDUE_MICROS = 1_000_000;

  /**
   * Exceeds the lag of the time offset, the lead of a timestamp, and the usual clock difference.
   */
  private static final long RECORD_MARGIN_MICROS = 500_000;

  /** A key with an expiry time that lock holders have read. */
  private static final class LockedKey {
    final Key key;
    final long expiry;
    int readerCount;

    LockedKey(Key key, long expiry) {
      this.key = key;
      this.expiry = expiry;
    }
  }

  private final ShardEnvironment environment;
  private final CommandLog log;
  private final ShardState state;
  private final Map<Key, LockedKey> lockedKeys = new HashMap<>();
  private final TreeSet<LockedKey> lockedKeysByExpiry =
      new TreeSet<>(
          Comparator.comparingLong((LockedKey locked) -> locked.expiry)
              .thenComparing(locked -> locked.key));
  private final Map<TxnId, Set<LockedKey>> lockedKeysByReader = new HashMap<>();

  /** Earlier leaders' prepares. Nothing expires before they end, or their keys count as locked. */
  private final ArrayDeque<TxnId> restoredPrepares = new ArrayDeque<>();

  private final ArrayDeque<ExpiryCutoff> unappliedCutoffs = new ArrayDeque<>();
  private boolean hasLoadedRestoredKeys;
  private ExpiryCutoff cutoff;
  private long cutoffProposedMs;
  private Runnable onCutoffApplied = () -> {};

  public ExpiryService(ShardEnvironment environment, ShardState state, CommandLog log) {
    this.environment = environment;
    this.log = log;
    this.state = state;
    cutoff = state.getData().getExpiryHistory().getLatest();
    cutoffProposedMs = environment.loop.getMonotonicMs() - CUTOFF_PERIOD_MS;
    // Otherwise they have read no value that can expire.
    if (state.hasExpiringKeys()) {
      state
          .getTransactions()
          .listPrepares()
          .forEach(prepare -> restoredPrepares.add(prepare.txnId()));
    }
  }

  public void setCutoffListener(Runnable listener) {
    onCutoffApplied = listener;
  }

  /**
   * Returns the {@code shardTime} of a prepare with a TTL, whose timestamp must be chosen
   * afterwards. A snapshot computes TTLs from its cutoff, so a shard's first TTL needs a current
   * one.
   */
  public long readPrepareTime() {
    if (!state.hasExpiringKeys() && isCutoffDue()) {
      logCutoff();
    }
    if (environment.clusterVersion.getAsInt() >= ClusterVersions.THIRD) {
      updateTimeOffset();
    }
    return state.readShardTime();
  }

  /**
   * Returns a TTL with which a value that is prepared from now on expires only by a cutoff after
   * {@code timestamp}. See journal/decisions/record-expiry.md.
   */
  public long computeTtlMsUntil(long timestamp) {
    updateTimeOffset();
    // If the cluster's time is ahead of the Unix time, the value lasts until both have passed.
    long leadMicros = environment.clock.readTimeMicros() - environment.loop.getWallClockMicros();
    long expiry = timestamp + RECORD_MARGIN_MICROS + Math.max(0, leadMicros) - cutoff.timeOffset();
    return Math.min(Limits.MAX_TTL_MS, (expiry - state.readShardTime()) / 1000 + 1);
  }

  /** Logs the time offset if it is the shard's first, or if the cluster's time has jumped. */
  private void updateTimeOffset() {
    long offset = measureTimeOffset();
    if (cutoff.isOffsetFarBelow(offset) && !tryLogCutoff(offset)) {
      appendCutoff(cutoff.shardTime(), cutoff.lockedValues(), offset);
    }
  }

  /** It omits the lead of a new leader's timestamps, which would add up over the leader changes. */
  private long measureTimeOffset() {
    return environment.clock.readTimeMicros() - state.readShardTime();
  }

  /**
   * Returns the committed value of {@code key}, or null if it is missing or has expired. It does
   * not expire before {@link #releaseKeys} is called for {@code readerId}, which must hold its
   * lock.
   */
  public byte @Nullable [] readLocked(TxnId readerId, Key key) {
    return readLocked(readerId, key, Integer.MAX_VALUE);
  }

  /**
   * Like {@link #readLocked(TxnId, Key)}, but may omit the user's bytes after {@code prefixBytes}.
   */
  public byte @Nullable [] readLocked(TxnId readerId, Key key, int prefixBytes) {
    byte[] stored = state.getData().readLatest(key, prefixBytes);
    long expiry = StoredValues.getExpiry(stored);
    if (expiry == StoredValues.NO_EXPIRY) {
      return stored;
    }
    if (expireIfDue(key, expiry)) {
      return null;
    }
    LockedKey locked = lockedKeys.computeIfAbsent(key, unused -> new LockedKey(key, expiry));
    if (lockedKeysByReader.computeIfAbsent(readerId, unused -> new HashSet<>()).add(locked)
        && locked.readerCount++ == 0) {
      lockedKeysByExpiry.add(locked);
    }
    return stored;
  }

  /**
   * Proposes a cutoff if the value of {@code key} with the time {@code expiry} is due, and returns
   * whether it has expired.
   */
  public boolean expireIfDue(Key key, long expiry) {
    if (expiry != StoredValues.NO_EXPIRY
        && !cutoff.isExpired(key, expiry)
        && !lockedKeys.containsKey(key)
        && expiry <= state.readShardTime()) {
      proposeCutoff();
    }
    return cutoff.isExpired(key, expiry);
  }

  /**
   * Returns whether {@code readerId} must wait for the current readers of an overdue key.
   * Overlapping readers would otherwise keep it from ever expiring.
   */
  public boolean mustAwaitReaders(TxnId readerId, Key key) {
    LockedKey locked = lockedKeys.isEmpty() ? null : lockedKeys.get(key);
    return locked != null
        && locked.expiry + MAX_OVERDUE_MICROS <= state.readShardTime()
        && !lockedKeysByReader.getOrDefault(readerId, Set.of()).contains(locked);
  }

  /** Lets those keys that {@code readerId} has read and that are {@code isUnlocked} expire. */
  public void releaseKeys(TxnId readerId, Predicate<Key> isUnlocked) {
    Set<LockedKey> keys = lockedKeysByReader.isEmpty() ? null : lockedKeysByReader.get(readerId);
    if (keys == null) {
      return;
    }
    for (LockedKey locked : List.copyOf(keys)) {
      if (isUnlocked.test(locked.key) && keys.remove(locked) && --locked.readerCount == 0) {
        lockedKeys.remove(locked.key);
        lockedKeysByExpiry.remove(locked);
      }
    }
    if (keys.isEmpty()) {
      lockedKeysByReader.remove(readerId);
    }
  }

  /** Returns whether every cutoff at or before {@code timestamp} is applied. */
  public boolean isAppliedUpTo(long timestamp) {
    return unappliedCutoffs.isEmpty() || unappliedCutoffs.element().timestamp() > timestamp;
  }

  /**
   * Loads the {@code keys} of restored prepares, to learn which of them have an expiry time. It
   * proceeds in steps, because their values may exceed one load or the cache.
   */
  private void lockRestoredKeys(List<Key> keys) {
    if (log.isClosed()) {
      return;
    }
    List<Key> uncachedKeys = state.getData().findUncachedKeys(keys);
    Set<Key> cachedKeys = new HashSet<>(keys);
    uncachedKeys.forEach(cachedKeys::remove);
    for (TxnId txnId : List.copyOf(restoredPrepares)) {
      listUndecidedKeys(txnId).stream()
          .filter(cachedKeys::contains)
          .forEach(key -> readLocked(txnId, key, 0));
    }
    if (uncachedKeys.isEmpty()) {
      restoredPrepares.clear();
    } else if (!restoredPrepares.isEmpty()) {
      state.getData().loadKeys(uncachedKeys, isComplete -> lockRestoredKeys(uncachedKeys));
    }
  }

  private List<Key> listUndecidedKeys(TxnId txnId) {
    if (!state.getTransactions().isUndecided(txnId)) {
      return List.of();
    }
    ShardCommand.Prepare prepare = state.getTransactions().getPrepare(txnId);
    List<Key> keys = new ArrayList<>(prepare.readKeys());
    prepare.writes().forEach(write -> keys.add(write.key()));
    prepare.replacements().forEach(replacement -> keys.add(replacement.key()));
    return keys;
  }

  @Override
  public void tick() {
    if (!hasLoadedRestoredKeys && !restoredPrepares.isEmpty()) {
      hasLoadedRestoredKeys = true;
      lockRestoredKeys(
          restoredPrepares.stream().flatMap(txnId -> listUndecidedKeys(txnId).stream()).toList());
    }
    // Until the clock is set, a cutoff would advance the shard time under a frozen timestamp.
    if (isCutoffDue() && unappliedCutoffs.isEmpty() && environment.clock.getPhysicalMicros() > 0) {
      proposeCutoff();
    }
  }

  private boolean isCutoffDue() {
    return environment.loop.getMonotonicMs() - cutoffProposedMs >= CUTOFF_PERIOD_MS;
  }

  /** Expires every key that is due and not locked. */
  public void proposeCutoff() {
    if (state.hasExpiringKeys() || state.getTransactions().hasPrepareWithTtl()) {
      logCutoff();
    }
  }

  private void logCutoff() {
    // The offset rises only in steps at which followers adopt this leader's shard time.
    long offset = cutoff.timeOffset() == 0 ? 0 : measureTimeOffset();
    tryLogCutoff(cutoff.isOffsetFarBelow(offset) ? offset : cutoff.timeOffset());
  }

  private boolean tryLogCutoff(long timeOffset) {
    while (!restoredPrepares.isEmpty()
        && !state.getTransactions().isUndecided(restoredPrepares.element())) {
      restoredPrepares.remove();
    }
    if (!restoredPrepares.isEmpty() || log.isClosed()) {
      return false;
    }
    long shardTime = state.readShardTime();
    List<ExpiryCutoff.LockedValue> dueValues = new ArrayList<>(0);
    for (LockedKey locked : lockedKeysByExpiry) {
      if (locked.expiry > shardTime) {
        break;
      }
      if (dueValues.size() == ExpiryCutoff.MAX_LOCKED_VALUES) {
        shardTime = locked.expiry - 1;
        break;
      }
      dueValues.add(new ExpiryCutoff.LockedValue(locked.key, locked.expiry));
    }
    if (shardTime == cutoff.shardTime() && dueValues.equals(cutoff.lockedValues())) {
      return false;
    }
    appendCutoff(shardTime, dueValues, timeOffset);
    cutoffProposedMs = environment.loop.getMonotonicMs();
    return true;
  }

  private void appendCutoff(
      long shardTime, List<ExpiryCutoff.LockedValue> dueValues, long timeOffset) {
    boolean repeatsLockedValues = !dueValues.isEmpty() && dueValues.equals(cutoff.lockedValues());
    if (timeOffset != 0) {
      environment.clock.observeTimestamp(shardTime + timeOffset);
    }
    cutoff = new ExpiryCutoff(environment.clock.nextTimestamp(), shardTime, dueValues, timeOffset);
    unappliedCutoffs.add(cutoff);
    log.appendCommand(
        new ShardCommand.Expire(
            repeatsLockedValues ? cutoff.withLockedValues(List.of()) : cutoff, repeatsLockedValues),
        () -> {
          unappliedCutoffs.remove();
          onCutoffApplied.run();
        });
  }
}
