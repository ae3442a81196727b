package io.probekv.core.replication.state;

import io.probekv.core.flow.Costs;
import io.probekv.core.flow.MemoryCharge;
import io.probekv.core.replication.context.HostContext;
import io.probekv.core.replication.context.Timeouts;
import io.probekv.core.replication.format.EntryTypes;
import io.probekv.core.replication.format.ReplicaRecord;
import io.probekv.core.storage.LogStore;
import io.probekv.protocol.cluster.Membership;
import io.probekv.protocol.peer.LogEntry;
import io.probekv.protocol.peer.LogPosition;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One replica's log: its terms, its newest entries, what is durable and committed, and its
 * memberships.
 */
public final class RaftLog {
  /** Applied entries stay cached up to this size while a follower still needs them. */
  private static final long RETAINED_BYTES = 1 << 20;

  private static final int ENTRY_OVERHEAD_BYTES = 64;

  /**
   * A slow disk that completes syncs counts as stalled once it is this far behind. Followers commit
   * without it meanwhile.
   */
  private static final int MAX_SYNC_LAG_MS = 3000;

  /**
   * A requested fsync. A truncation lowers {@code lastIndex}, so replacement entries wait for their
   * own.
   */
  private static final class PendingSync {
    long lastIndex;
    long bytes;
    long requestedAtMs;
  }

  private final HostContext context;
  private final int groupId;
  private final Runnable onDurable;
  private final TermIndex terms;
  private final Long2ObjectOpenHashMap<LogEntry> cache = new Long2ObjectOpenHashMap<>();
  private final ArrayDeque<PendingSync> pendingSyncs = new ArrayDeque<>();
  private final CatchUpPacer pacer = new CatchUpPacer();
  private final AppendRates appendRates = new AppendRates();
  private final Map<Object, Long> pinnedIndexes = new HashMap<>();
  private final Map<Object, Long> pinnedTermIndexes = new HashMap<>();

  /** The release that a pin has limited, or 0. */
  private long deferredReleaseIndex;

  private long lastSyncEndMs;
  private long firstCachedIndex;
  private final MemoryCharge cacheCharge;
  private long unsyncedBytes;
  private long lastCommandAppendMicros;
  private long durableIndex;
  private long commitIndex;

  private Membership membership;
  private Membership committedMembership;

  RaftLog(HostContext context, ReplicaRecord record, Runnable onDurable) {
    this.context = context;
    this.groupId = record.groupId();
    this.onDurable = onDurable;
    lastCommandAppendMicros = context.loop.readMonotonicMicros();
    cacheCharge = new MemoryCharge(context.loop.getMemory());
    terms = new TermIndex(record.applied());
    durableIndex = record.applied().index();
    commitIndex = durableIndex;
    firstCachedIndex = durableIndex + 1;
    membership = record.membership();
    committedMembership = membership;
  }

  public static long getSizeBytes(LogEntry entry) {
    return (long) entry.payload().length + ENTRY_OVERHEAD_BYTES;
  }

  /**
   * Adopts the stored entries if they continue the stored state, which can be ahead of them, and
   * discards them otherwise.
   */
  public void loadEntries(LogStore.@Nullable RecoveredLog stored) {
    LogPosition applied = getLastPosition();
    if (stored == null || !isContinuation(stored, applied)) {
      context.logStore.resetEntries(groupId, applied.index() + 1);
      return;
    }
    if (stored.firstIndex() <= applied.index()) {
      terms.resetTo(new LogPosition(stored.terms()[0], stored.firstIndex()));
    }
    for (int offset = (int) (getLastIndex() + 1 - stored.firstIndex());
        offset < stored.terms().length;
        offset++) {
      terms.appendTerm(stored.terms()[offset]);
    }
    stored.controlEntries().tailMap(applied.index(), false).values().forEach(this::trackMembership);
    durableIndex = getLastIndex();
    firstCachedIndex = durableIndex + 1;
  }

  private static boolean isContinuation(LogStore.RecoveredLog stored, LogPosition applied) {
    long offset = applied.index() - stored.firstIndex();
    return offset == -1
        || (offset >= 0
            && offset < stored.terms().length
            && stored.terms()[(int) offset] == applied.term());
  }

  public long getLastIndex() {
    return terms.getLastIndex();
  }

  public long getDurableIndex() {
    return durableIndex;
  }

  public long getCommitIndex() {
    return commitIndex;
  }

  public long getUnsyncedBytes() {
    return unsyncedBytes;
  }

  /** Returns the newest membership in the log. It takes effect when it is appended. */
  public Membership getMembership() {
    return membership;
  }

  public Membership getCommittedMembership() {
    return committedMembership;
  }

  public LogPosition getLastPosition() {
    return getPosition(getLastIndex());
  }

  public LogPosition getPosition(long index) {
    return new LogPosition(terms.getTerm(index), index);
  }

  public boolean isCompacted(long index) {
    return index < terms.getFirstIndex();
  }

  /** Returns the term of the oldest known entry, which no compacted entry exceeds. */
  public long getFirstTerm() {
    return terms.getTerm(terms.getFirstIndex());
  }

  public boolean hasEntry(long index, long term) {
    return terms.getTerm(index) == term;
  }

  public LogPosition findLastPossibleMatch(LogPosition limit) {
    return terms.findLastPossibleMatch(limit);
  }

  public void tick() {
    if (context.isHeartbeatTick()) {
      appendRates.endPeriod(getLastIndex());
      pacer.endPeriod(commitIndex);
      pacer.removeLimitIfLoopIsIdle(context.loop.getBusyMs());
    }
    pacer.startPermittedReads();
  }

  public boolean isSyncStalled() {
    if (pendingSyncs.isEmpty()) {
      return false;
    }
    long requestedAtMs = pendingSyncs.getFirst().requestedAtMs;
    return context.getNowMs() - Math.max(requestedAtMs, lastSyncEndMs) > Timeouts.STALLED_SYNC_MS
        || context.getNowMs() - requestedAtMs > MAX_SYNC_LAG_MS;
  }

  /**
   * Stores {@code entries} from {@code firstIndex}, which is after the commit index, replacing any
   * later ones.
   */
  public void appendEntries(long firstIndex, List<LogEntry> entries) {
    if (firstIndex <= commitIndex || firstIndex > getLastIndex() + 1) {
      throw new IllegalStateException(
          "group "
              + groupId
              + " cannot append at "
              + firstIndex
              + " with commitIndex "
              + commitIndex
              + " and lastIndex "
              + getLastIndex());
    }
    if (firstIndex <= getLastIndex()) {
      truncateFrom(firstIndex);
    }
    PendingSync sync = new PendingSync();
    boolean hasCommand = false;
    for (LogEntry entry : entries) {
      terms.appendTerm(entry.term());
      cache.put(getLastIndex(), entry);
      sync.bytes += getSizeBytes(entry);
      trackMembership(entry);
      context.logStore.appendEntry(groupId, getLastIndex(), entry);
      hasCommand |= entry.type() == EntryTypes.COMMAND;
    }
    if (hasCommand) {
      lastCommandAppendMicros = context.loop.readMonotonicMicros();
    }
    pacer.recordAppend(sync.bytes);
    appendRates.recordAppend(firstIndex, sync.bytes);
    cacheCharge.addBytes(sync.bytes);
    unsyncedBytes += sync.bytes;
    context.addUnsyncedBytes(sync.bytes);
    sync.lastIndex = getLastIndex();
    sync.requestedAtMs = context.getNowMs();
    pendingSyncs.addLast(sync);
    context.logStore.sync(this::finishSync);
  }

  private void finishSync() {
    PendingSync sync = pendingSyncs.removeFirst();
    unsyncedBytes -= sync.bytes;
    context.addUnsyncedBytes(-sync.bytes);
    lastSyncEndMs = context.getNowMs();
    durableIndex = Math.max(durableIndex, sync.lastIndex);
    onDurable.run();
  }

  private void trackMembership(LogEntry entry) {
    Membership next = EntryTypes.findMembership(entry);
    if (next != null) {
      // A leader proposes a change only after the previous one has committed.
      advanceCommitIndex(membership.index());
      membership = next;
    }
  }

  private void truncateFrom(long index) {
    for (long removed = Math.max(index, firstCachedIndex); removed <= getLastIndex(); removed++) {
      cacheCharge.addBytes(-getSizeBytes(cache.remove(removed)));
    }
    firstCachedIndex = Math.min(firstCachedIndex, index);
    terms.truncateFrom(index);
    if (membership.index() >= index) {
      membership = committedMembership;
    }
    revokeDurabilityAfter(index - 1);
  }

  private void revokeDurabilityAfter(long index) {
    durableIndex = Math.min(durableIndex, index);
    pendingSyncs.forEach(sync -> sync.lastIndex = Math.min(sync.lastIndex, index));
  }

  /** Continues the log from a durable snapshot, and keeps any entries that follow it. */
  public void adoptSnapshot(LogPosition position, Membership snapshotMembership) {
    if (!hasEntry(position.index(), position.term())) {
      revokeDurabilityAfter(position.index());
      terms.resetTo(position);
      cache.clear();
      cacheCharge.setBytes(0);
      durableIndex = position.index();
      commitIndex = position.index();
      firstCachedIndex = position.index() + 1;
      membership = snapshotMembership;
      context.logStore.resetEntries(groupId, position.index() + 1);
    }
    advanceCommitIndex(position.index());
  }

  public void advanceCommitIndex(long index) {
    commitIndex = Math.max(commitIndex, index);
    if (membership.index() <= commitIndex) {
      committedMembership = membership;
    }
  }

  public @Nullable LogEntry findCachedEntry(long index) {
    return cache.get(index);
  }

  /** Reads entries that have left the cache. The list is empty if the first one was deleted. */
  public void readEntries(
      long firstIndex, long lastIndex, int maxBytes, Consumer<List<LogEntry>> onRead) {
    context.logStore.readEntries(
        groupId, firstIndex, Math.min(lastIndex, firstCachedIndex - 1), maxBytes, onRead);
  }

  /** Like {@link #readEntries}, for a follower, at the rate of the {@link CatchUpPacer}. */
  public void readEntriesPaced(
      long firstIndex, long lastIndex, int maxBytes, Consumer<List<LogEntry>> onRead) {
    pacer.submitRead(
        () ->
            readEntries(
                firstIndex,
                lastIndex,
                maxBytes,
                entries -> {
                  long byteCount = entries.stream().mapToLong(RaftLog::getSizeBytes).sum();
                  pacer.recordRead(appendRates.scaleToCurrentRate(firstIndex, byteCount));
                  onRead.accept(entries);
                }));
  }

  /**
   * Shrinks the cache, given what has been applied and what the responsive followers have
   * acknowledged.
   */
  public void evictEntries(long appliedIndex, long replicatedIndex) {
    while (firstCachedIndex <= durableIndex) {
      boolean isLarge = cacheCharge.getBytes() > RETAINED_BYTES;
      boolean isUnneeded =
          firstCachedIndex <= appliedIndex && (firstCachedIndex <= replicatedIndex || isLarge);
      // If memory is short, even unapplied entries leave the cache once they are durable.
      if (!isUnneeded && (!isLarge || context.loop.getMemory().hasRoomFor(Costs.BULK_BYTES))) {
        return;
      }
      cacheCharge.addBytes(-getSizeBytes(cache.remove(firstCachedIndex++)));
    }
  }

  public long getLastCommandAppendMicros() {
    return lastCommandAppendMicros;
  }

  public void close() {
    cacheCharge.setBytes(0);
  }

  /**
   * Keeps the entries after {@code index} from being released, and the terms from {@code termIndex}
   * on. {@code owner} must unpin before any truncation.
   */
  public void pinEntriesAfter(Object owner, long index, long termIndex) {
    pinnedIndexes.put(owner, index);
    pinnedTermIndexes.put(owner, termIndex);
    repeatDeferredRelease();
  }

  public void unpinEntries(Object owner) {
    pinnedIndexes.remove(owner);
    pinnedTermIndexes.remove(owner);
    repeatDeferredRelease();
  }

  private void repeatDeferredRelease() {
    if (deferredReleaseIndex != 0) {
      releaseEntries(deferredReleaseIndex);
    }
  }

  /** Returns whether a flush of the store would let the log shrink to its size limit. */
  public boolean isReleaseNeeded() {
    return deferredReleaseIndex == 0 && context.logStore.isReleaseNeeded(groupId);
  }

  /** See {@link LogStore#setReleasePending}. */
  public void setReleasePending(boolean isPending) {
    context.logStore.setReleasePending(groupId, isPending);
  }

  /** Allows the deletion of entries up to {@code index}, whose effects are durable in the store. */
  public void releaseEntries(long index) {
    long releasedIndex = pinnedIndexes.values().stream().reduce(index, Math::min);
    deferredReleaseIndex = releasedIndex < index ? index : 0;
    context.logStore.releaseEntries(groupId, releasedIndex);
    long termIndex = pinnedTermIndexes.values().stream().reduce(index, Math::min);
    terms.discardRunsBefore(Math.min(termIndex, context.logStore.getFirstIndex(groupId) - 1));
  }
}
