package io.probekv.core.shard.locking;

import io.micrometer.core.instrument.Counter;
import io.probekv.core.collection.FilteredKeyMap;
import io.probekv.core.lock.Lock;
import io.probekv.core.lock.LockTable;
import io.probekv.core.lock.Waiter;
import io.probekv.core.runtime.Interval;
import io.probekv.core.shard.leader.LeaderContext;
import io.probekv.core.storage.StoredValues;
import io.probekv.protocol.Condition;
import io.probekv.protocol.Key;
import io.probekv.protocol.KeyView;
import io.probekv.protocol.LockMode;
import io.probekv.protocol.Write;
import io.probekv.protocol.WriteCursor;
import io.probekv.protocol.WriteList;
import io.probekv.protocol.peer.ShardMessage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Hands a contended exclusive lock to the next transaction as soon as its holder's prepare is
 * proposed, and keeps the holder's write until its outcome is known. A transaction that reads or
 * replaces such a write depends on the writer; {@code Voter} enforces that.
 *
 * <p>Only a transaction that needs no further lock on any shard releases early. So dependencies
 * form no cycle, and no wait for one is part of a deadlock. See
 * journal/decisions/early-lock-release.md.
 */
public final class EarlyRelease {
  /** Bounds how many transactions one abort or one in-doubt transaction affects through a key. */
  private static final int MAX_UNCOMMITTED_WRITES_PER_KEY = 64;

  /** A writer that is undecided for this long is stalled, and takes its locks back. */
  private static final long STALL_TIMEOUT_MS = 1000;

  // After an abort, early release pauses for about one commit's duration. Otherwise dependents that
  // will abort would keep passing their other keys to new dependents.
  private static final long MIN_PAUSE_MS = 10;
  private static final long MAX_PAUSE_MS = 200;

  /** A write whose lock was released. {@code listeners} run when it is applied or discarded. */
  private record UncommittedWrite(
      ShardTransaction writer, Write.Put put, List<Runnable> listeners) {}

  private static final class ReleasedLocks {
    final List<Key> keys = new ArrayList<>(2);
    final long releasedAtMs;
    boolean restored;

    ReleasedLocks(long releasedAtMs) {
      this.releasedAtMs = releasedAtMs;
    }
  }

  private final LeaderContext context;
  private final LockTable<ShardTransaction> table;
  private final Counter releaseCounter;

  /** Oldest first. Each writer depends on the one before it. */
  private final FilteredKeyMap<ArrayDeque<UncommittedWrite>> writesByKey = new FilteredKeyMap<>();

  private final Map<ShardTransaction, ReleasedLocks> locksByWriter = new LinkedHashMap<>();
  private final WriteCursor cursor = new WriteCursor();
  private final Interval stallCheckInterval = new Interval(0);
  private long pausedUntilMs = Long.MIN_VALUE;

  EarlyRelease(LeaderContext context, LockTable<ShardTransaction> table) {
    this.context = context;
    this.table = table;
    this.releaseCounter = context.loop.getMeters().counter("probekv.locks.released.early");
  }

  /**
   * Releases each lock of {@code writer} whose first waiter can use an uncommitted value, and lets
   * later requests take the others.
   */
  public void releaseContendedLocks(ShardTransaction writer, WriteList writes) {
    writer.releasesEarly = true;
    for (cursor.reset(writes); cursor.next(); ) {
      Lock lock = table.findContendedLock(cursor);
      Waiter head = lock == null ? null : lock.getHead();
      if (head != null
          && head.getMode() != LockMode.ADD
          && ((ShardTransaction) head.getOwner()).readsUncommitted) {
        releaseLock(writer, cursor.toWrite());
      }
    }
  }

  /** Releases the lock on {@code key} if its only holder allows that. */
  void releaseRequestedLock(Key key) {
    Lock lock = table.findLock(key);
    if (lock == null || lock.getHoldCount() != 1 || lock.getWaiterCount() > 0) {
      return;
    }
    ShardTransaction holder =
        (ShardTransaction) Objects.requireNonNull(lock.findFirstHold()).getOwner();
    if (holder.releasesEarly) {
      for (cursor.reset(Objects.requireNonNull(holder.prepare).writes()); cursor.next(); ) {
        if (cursor.hasSameKey(key)) {
          releaseLock(holder, cursor.toWrite());
        }
      }
    }
  }

  boolean hasUncommittedWrite(KeyView key) {
    return findLatestWrite(key) != null;
  }

  Write.@Nullable Put findUncommittedPut(Key key) {
    UncommittedWrite write = findLatestWrite(key);
    return write == null ? null : write.put();
  }

  public void forEachWriter(Key key, Consumer<ShardTransaction> action) {
    ArrayDeque<UncommittedWrite> writes = writesByKey.get(key);
    if (writes != null) {
      writes.forEach(write -> action.accept(write.writer()));
    }
  }

  /**
   * Returns the newest stored value of {@code key}. {@code reader} depends on it if it is
   * uncommitted.
   */
  byte @Nullable [] readLatest(ShardTransaction reader, Key key, int prefixBytes) {
    UncommittedWrite write = findLatestWrite(key);
    if (write == null) {
      return context.expiry.readLocked(reader.getTxnId(), key, prefixBytes);
    }
    reader.addDependency(write.writer());
    return StoredValues.encodeValue(
        write.put().value(), StoredValues.NO_EXPIRY, write.put().kind());
  }

  /** Makes {@code transaction} depend on the uncommitted writes that its {@code writes} replace. */
  public void addWriteDependencies(ShardTransaction transaction, WriteList writes) {
    if (writesByKey.isEmpty()) {
      return;
    }
    for (cursor.reset(writes); cursor.next(); ) {
      UncommittedWrite replaced = findLatestWrite(cursor);
      if (replaced != null) {
        transaction.addDependency(replaced.writer());
      }
    }
  }

  /**
   * Returns a key that has an uncommitted write although {@code call} needs its committed value, or
   * null.
   */
  @Nullable Key findBlockedKey(ShardMessage.LockingCall call) {
    if (writesByKey.isEmpty()) {
      return null;
    }
    if (call instanceof ShardMessage.Acquire acquire) {
      return acquire.readsUncommitted()
          ? null
          : acquire.keys().stream().filter(this::hasUncommittedWrite).findFirst().orElse(null);
    }
    // CONDITION_FAILED is final, so it must not follow from a write that may abort.
    ShardMessage.Prepare prepare = (ShardMessage.Prepare) call;
    for (cursor.reset(prepare.writes()); cursor.next(); ) {
      if (cursor.locksAsAdd() && hasUncommittedWrite(cursor)) {
        Key key = cursor.toKey();
        cursor.reset(WriteList.EMPTY);
        return key;
      }
    }
    for (Condition condition : prepare.conditions()) {
      if (hasUncommittedWrite(condition.key())) {
        return condition.key();
      }
    }
    return null;
  }

  /**
   * Runs {@code listener} once the newest uncommitted write of {@code key} is applied or discarded.
   */
  void awaitOutcome(Key key, Runnable listener) {
    Objects.requireNonNull(findLatestWrite(key)).listeners().add(listener);
  }

  /** Forgets the writes of {@code writer}, which are applied or will never be. */
  public void removeWrites(ShardTransaction writer, boolean committed) {
    writer.releasesEarly = false;
    ReleasedLocks released = locksByWriter.isEmpty() ? null : locksByWriter.remove(writer);
    if (released == null) {
      return;
    }
    released.keys.forEach(key -> removeWrite(writer, key));
    if (!committed) {
      long nowMs = context.loop.getMonotonicMs();
      long pauseMs = Math.min(MAX_PAUSE_MS, MIN_PAUSE_MS + nowMs - released.releasedAtMs);
      pausedUntilMs = Math.max(pausedUntilMs, nowMs + pauseMs);
    }
  }

  /** Returns whether others can read writes of {@code writer}, even if it has its locks back. */
  public boolean hasWrites(ShardTransaction writer) {
    return locksByWriter.containsKey(writer);
  }

  /**
   * Gives stalled writers their locks back, so that new requests queue, and returns those writers.
   */
  public List<ShardTransaction> restoreStalledWriters() {
    if (!stallCheckInterval.tryStart(context.loop.getMonotonicMs(), locksByWriter.size())) {
      return List.of();
    }
    List<ShardTransaction> stalled = new ArrayList<>(0);
    for (Map.Entry<ShardTransaction, ReleasedLocks> entry : locksByWriter.entrySet()) {
      ShardTransaction writer = entry.getKey();
      ReleasedLocks released = entry.getValue();
      if (context.loop.getMonotonicMs() - released.releasedAtMs < STALL_TIMEOUT_MS) {
        break;
      }
      if (!released.restored) {
        released.restored = true;
        writer.releasesEarly = false;
        // The writes stay listed: a current holder of the key may not have read it yet.
        released.keys.forEach(
            key -> table.restoreLock(writer, key, LockMode.EXCLUSIVE, 0, Write.NO_FLOOR));
      }
      stalled.add(writer);
    }
    return stalled;
  }

  private void releaseLock(ShardTransaction writer, Write write) {
    long nowMs = context.loop.getMonotonicMs();
    // An expiry time follows from the commit timestamp, which is not known yet.
    if (!(write instanceof Write.Put put) || put.ttlMs() != 0 || nowMs < pausedUntilMs) {
      return;
    }
    ArrayDeque<UncommittedWrite> writes =
        writesByKey.computeIfAbsent(put.key(), unused -> new ArrayDeque<>());
    if (writes.size() < MAX_UNCOMMITTED_WRITES_PER_KEY) {
      writes.add(new UncommittedWrite(writer, put, new ArrayList<>(0)));
      locksByWriter.computeIfAbsent(writer, unused -> new ReleasedLocks(nowMs)).keys.add(put.key());
      releaseCounter.increment();
      table.releaseLock(writer, put.key());
    }
  }

  private void removeWrite(ShardTransaction writer, Key key) {
    ArrayDeque<UncommittedWrite> writes = Objects.requireNonNull(writesByKey.get(key));
    for (Iterator<UncommittedWrite> iterator = writes.iterator(); iterator.hasNext(); ) {
      UncommittedWrite write = iterator.next();
      if (write.writer() == writer) {
        iterator.remove();
        write.listeners().forEach(Runnable::run);
        break;
      }
    }
    if (writes.isEmpty()) {
      writesByKey.remove(key);
    }
  }

  private @Nullable UncommittedWrite findLatestWrite(KeyView key) {
    ArrayDeque<UncommittedWrite> writes = writesByKey.isEmpty() ? null : writesByKey.findValue(key);
    return writes == null ? null : writes.getLast();
  }
}
