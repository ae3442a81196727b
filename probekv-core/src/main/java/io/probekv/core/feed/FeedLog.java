package io.probekv.core.feed;

import io.probekv.core.storage.Store;
import io.probekv.core.storage.StoreBatch;
import io.probekv.core.storage.StoreKeys;
import io.probekv.core.storage.StoreView;
import io.probekv.protocol.TxnId;
import io.probekv.protocol.WriteCursor;
import io.probekv.protocol.WriteList;
import io.probekv.protocol.feed.FeedEntry;
import io.probekv.protocol.feed.FeedReply;
import io.probekv.protocol.feed.FeedRequest;
import io.probekv.protocol.feed.FeedStatus;
import io.probekv.protocol.feed.IdlePeriod;
import io.probekv.protocol.peer.LogicalWrites;
import io.probekv.protocol.wire.WireWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongPredicate;

/**
 * One replica's record of its shard's commits. It changes in the step that applies a commit and is
 * stored by the same checkpoint, so it has exactly the commits that the replica's keys have.
 *
 * <p>The log decides whether a shard records. Each replica drops old entries by itself, and reports
 * its own start. After a split, the parent keeps the earlier entries of all its former slots.
 */
public final class FeedLog {
  private static final long MIN_LIMIT_BYTES = 4 << 20;

  /** A leader with expiring keys logs a cutoff five times as often. No restart is as quick. */
  private static final long MIN_IDLE_MICROS = 500_000;

  /** Leased entries outlast their saving by this much, for a backup that resumes earlier. */
  private static final long MIN_LEASED_RETENTION_MS = 60_000;

  // These bound the buffer that each replica retains.
  private static final int MAX_COPIED_WRITES = 128;
  private static final int MAX_COPIED_BYTES = 4 << 10;

  private final WireWriter contentBuffer = new WireWriter(0);
  private final WriteCursor cursor = new WriteCursor();
  private final Store store;
  private final String directory;
  private final byte[] metadataKey;
  private final byte[] clockKey;
  private final FeedChunks chunks;
  private final FeedSegments segments = new FeedSegments();
  private final RetentionClock retentionClock;
  private final Map<Long, FeedMetadata.Lease> leasesById = new LinkedHashMap<>();

  /** Logged before the recording began, and so without their {@link LogicalWrites}. */
  private final Set<TxnId> earlierPrepares = new LinkedHashSet<>();

  private final Map<TxnId, LogicalWrites> logicalWritesByPrepare = new LinkedHashMap<>();
  private UnstoredEntries dirtyEntries = new UnstoredEntries();
  private UnstoredEntries checkpointEntries = new UnstoredEntries();
  private long retentionMs;
  private long maxLeaseDurationMs;
  private long startTimestamp;
  private long lastLoggedTimestamp;
  private long maxStoredTimestamp;
  private long maxCheckpointTimestamp;

  /** The next checkpoint deletes the chunks up to this timestamp, unless it is 0. */
  private long droppedTimestamp;

  private boolean hasStoredMetadata;

  /** Opens the feed in the metadata directory {@code directory} of a shard. */
  public FeedLog(Store store, int shardId, String directory) {
    this.store = store;
    this.directory = directory;
    metadataKey = encodeMetadataKey(shardId);
    clockKey = encodeClockKey(shardId);
    chunks = new FeedChunks(shardId, directory + "/chunks");
    byte[] bytes = store.get(metadataKey);
    FeedMetadata metadata = bytes == null ? null : FeedMetadata.CODEC.decode(bytes);
    retentionClock = new RetentionClock(metadata == null ? 0 : metadata.retentionClockMs());
    if (metadata != null) {
      hasStoredMetadata = true;
      retentionMs = metadata.retentionMs();
      startTimestamp = metadata.startTimestamp();
      byte[] clock = store.get(clockKey);
      lastLoggedTimestamp = clock == null ? startTimestamp : ByteBuffer.wrap(clock).getLong();
      metadata.leases().forEach(lease -> leasesById.put(lease.id(), lease));
      updateMaxLeaseDuration();
      metadata.segments().forEach(segments::addSegment);
      earlierPrepares.addAll(metadata.earlierPrepares());
      metadata.descriptions().forEach(entry -> describePrepare(entry.txnId(), entry.writes()));
      maxStoredTimestamp = segments.findMaxTimestamp();
    }
  }

  /** Returns a replica's limit, which keeps a server's feeds below half of its free space. */
  public static long computeMaxBytes(long freeDiskBytes, int replicaCount) {
    return Math.max(MIN_LIMIT_BYTES, freeDiskBytes / 2 / Math.max(1, replicaCount));
  }

  public boolean isRecording() {
    return retentionMs > 0 || !leasesById.isEmpty();
  }

  /** Estimates the heap of the entries since the last checkpoint. */
  public long estimateDirtyBytes() {
    return dirtyEntries.getHeapBytes();
  }

  public Set<Long> getLeaseIds() {
    return Collections.unmodifiableSet(leasesById.keySet());
  }

  /**
   * Returns for how long a consumer could have renewed {@code leaseId}, or 0 without that lease.
   */
  public long getLeaseAgeMs(long leaseId) {
    FeedMetadata.Lease lease = leasesById.get(leaseId);
    return lease == null ? 0 : retentionClock.getTimeMs() - lease.renewedAtMs();
  }

  /** Returns for how long {@code leaseId} keeps commits, or 0 without that lease. */
  public long getLeaseDurationMs(long leaseId) {
    FeedMetadata.Lease lease = leasesById.get(leaseId);
    return lease == null ? 0 : lease.getDurationMs();
  }

  /** Returns whether {@code leaseId} is unused or of {@code userId}, or that is an admin. */
  public boolean mayChangeLease(long leaseId, long userId) {
    FeedMetadata.Lease lease = leasesById.get(leaseId);
    return lease == null || userId == FeedRequest.ADMIN_USER_ID || userId == lease.ownerId();
  }

  public int countLeases(LongPredicate isOwner) {
    return (int)
        leasesById.values().stream().filter(lease -> isOwner.test(lease.ownerId())).count();
  }

  /** Returns up to when the holder of {@code leaseId} has saved the commits, or 0. */
  public long getSavedTimestamp(long leaseId) {
    FeedMetadata.Lease lease = leasesById.get(leaseId);
    return lease == null ? 0 : lease.savedTimestamp();
  }

  /** Stops the aging of entries and leases for a few seconds. */
  public void suspendRetention() {
    retentionClock.suspendTime();
  }

  public List<TxnId> listDescribedPrepares() {
    return List.copyOf(logicalWritesByPrepare.keySet());
  }

  /**
   * Sets the operator's retention, or else renews a lease. A retention of 0 removes either.
   *
   * @param userId owns a new lease. It cannot change that of another user, unless it is an admin.
   * @param savedTimestamp the lease's holder needs no commit up to this
   * @param timestamp at least that of every applied commit
   * @param undecidedPrepares the prepares without an outcome
   */
  public void setRetention(
      long leaseId,
      long userId,
      long newRetentionMs,
      long savedTimestamp,
      long timestamp,
      List<TxnId> undecidedPrepares) {
    if (!mayChangeLease(leaseId, userId)) {
      return;
    }
    FeedMetadata.Lease earlier = leasesById.get(leaseId);
    boolean wasRecording = isRecording();
    if (leaseId == FeedRequest.NO_LEASE) {
      retentionMs = newRetentionMs;
    } else if (newRetentionMs == 0) {
      leasesById.remove(leaseId);
    } else {
      leasesById.put(
          leaseId,
          new FeedMetadata.Lease(
              leaseId,
              timestamp,
              retentionClock.getTimeMs(),
              savedTimestamp,
              newRetentionMs > FeedRequest.LEASE_DURATION_MS,
              earlier == null ? userId : earlier.ownerId()));
    }
    updateMaxLeaseDuration();
    if (!isRecording()) {
      dropEntries(0);
      earlierPrepares.clear();
      logicalWritesByPrepare.clear();
      dirtyEntries = new UnstoredEntries();
    } else if (!wasRecording) {
      startTimestamp = timestamp;
      earlierPrepares.addAll(undecidedPrepares);
    }
  }

  public void describePrepare(TxnId txnId, LogicalWrites writes) {
    earlierPrepares.remove(txnId);
    if (isRecording() && !writes.isUnchanged()) {
      logicalWritesByPrepare.put(txnId, writes);
    } else {
      logicalWritesByPrepare.remove(txnId);
    }
  }

  /** Returns whether {@code txnId} was prepared before the recording, and is not described. */
  public boolean isEarlierPrepare(TxnId txnId) {
    return earlierPrepares.contains(txnId);
  }

  /** {@code elapsedTtlMs} of the commit's {@code waitMs} counted against the writes' TTLs. */
  public void recordCommit(
      TxnId txnId, long commitTimestamp, WriteList physicalWrites, long waitMs, long elapsedTtlMs) {
    if (!isRecording()) {
      return;
    }
    if (!earlierPrepares.isEmpty() && earlierPrepares.remove(txnId)) {
      startTimestamp = Math.max(startTimestamp, commitTimestamp);
      return;
    }
    LogicalWrites logical =
        logicalWritesByPrepare.isEmpty() ? null : logicalWritesByPrepare.remove(txnId);
    if (logical == null && waitMs == 0 && canCopyWrites(physicalWrites)) {
      contentBuffer.truncate(0);
      FeedEntry.writeUnchangedWrites(contentBuffer, cursor, physicalWrites);
      dirtyEntries.addEntry(
          commitTimestamp, txnId, contentBuffer.getBuffer(), contentBuffer.size());
      extendSegments(commitTimestamp, contentBuffer.size());
      return;
    }
    WriteList writes =
        WriteList.copyOf(
            Objects.requireNonNullElse(logical, LogicalWrites.UNCHANGED)
                .translateWrites(physicalWrites));
    if (!writes.isEmpty()) {
      FeedEntry.Writes content = new FeedEntry.Writes(writes, elapsedTtlMs, waitMs - elapsedTtlMs);
      addEntry(FeedEntry.ofWrites(commitTimestamp, txnId, content), commitTimestamp);
    }
  }

  private static boolean canCopyWrites(WriteList writes) {
    return !writes.isEmpty()
        && !writes.hasAdditions()
        && writes.size() <= MAX_COPIED_WRITES
        && writes.getSizeBytes() <= MAX_COPIED_BYTES;
  }

  /**
   * Takes the timestamp of a log record, and records the {@link IdlePeriod} before it, if any.
   *
   * @param mayHaveTtls false only if no key of the slots has or is about to get a TTL
   * @param maxIdleMicros bounds how much of a gap before the record did not count against TTLs
   */
  public void recordLoggedTimestamp(
      long timestamp, int firstSlot, int endSlot, boolean mayHaveTtls, long maxIdleMicros) {
    if (followsGap(timestamp) && mayHaveTtls && maxIdleMicros > 0) {
      long endTimestamp =
          lastLoggedTimestamp + Math.min(maxIdleMicros, timestamp - lastLoggedTimestamp);
      addEntry(
          FeedEntry.ofIdlePeriod(
              new IdlePeriod(firstSlot, endSlot, lastLoggedTimestamp, endTimestamp)),
          timestamp);
    }
    lastLoggedTimestamp = Math.max(lastLoggedTimestamp, timestamp);
  }

  /** Returns whether a record with {@code timestamp} may end an {@link IdlePeriod}. */
  public boolean followsGap(long timestamp) {
    return timestamp - lastLoggedTimestamp > MIN_IDLE_MICROS && isRecording();
  }

  /** Dropping {@code entry} moves the feed's start to {@code timestamp}. */
  private void addEntry(FeedEntry entry, long timestamp) {
    byte[] content = entry.encodedContent();
    dirtyEntries.addEntry(entry.timestamp(), entry.txnId(), content, content.length);
    extendSegments(timestamp, content.length);
  }

  private void extendSegments(long timestamp, int contentBytes) {
    segments.addEntry(
        timestamp,
        FeedEntry.OVERHEAD_BYTES + contentBytes,
        1000 * getMaxRetentionMs(),
        retentionClock.getTimeMs());
  }

  /** Starts the feed after {@code timestamp}, because earlier writes were not recorded. */
  public void skipCommitsUpTo(long timestamp) {
    startTimestamp = Math.max(startTimestamp, timestamp);
  }

  public void recordAbort(TxnId txnId) {
    earlierPrepares.remove(txnId);
    logicalWritesByPrepare.remove(txnId);
  }

  /**
   * Ages the entries if the shard {@code hasLeader}, and drops what exceeds the retention or {@code
   * maxBytes}. Returns whether that needs a checkpoint.
   */
  public boolean trimEntries(long monotonicMs, boolean hasLeader, long maxBytes) {
    if (!isRecording()) {
      return false;
    }
    retentionClock.advanceTime(monotonicMs, hasLeader);
    return dropEntries(maxBytes) || retentionClock.needsCheckpoint();
  }

  /** {@code resolvedTimestamp} is what the shard's prepares allow. */
  public FeedStatus createStatus(int endSlot, long resolvedTimestamp) {
    return new FeedStatus(
        endSlot,
        retentionMs,
        leasesById.size(),
        startTimestamp,
        // Until then the start may still rise.
        earlierPrepares.isEmpty() ? resolvedTimestamp : 0,
        segments.getTotalBytes());
  }

  /** Returns whether this replica has every commit that {@code read} asks for, and may serve it. */
  public boolean canServe(FeedRequest.Read read) {
    return (retentionMs > 0 || leasesById.containsKey(read.leaseId()))
        && read.after().getCompleteTimestamp() >= startTimestamp;
  }

  /** Reads a page that ends at or before {@code resolvedTimestamp}, on another thread. */
  public void readPage(
      FeedRequest.Read read, long resolvedTimestamp, Consumer<FeedReply.Page> onPage) {
    FeedPageBuilder builder = new FeedPageBuilder(read, resolvedTimestamp);
    List<ChunkBuffer.Slice> unstoredEntries = new ArrayList<>();
    checkpointEntries.collectEntries(read.after().timestamp(), resolvedTimestamp, unstoredEntries);
    dirtyEntries.collectEntries(read.after().timestamp(), resolvedTimestamp, unstoredEntries);
    if (maxStoredTimestamp > read.after().getCompleteTimestamp()) {
      // Opened now, before a later checkpoint can delete chunks.
      StoreView view = store.openView();
      store.read(
          () -> {
            chunks.scanChunks(view, read.after().timestamp(), builder::addChunk);
            return builder.buildPage(unstoredEntries);
          },
          page -> {
            view.close();
            onPage.accept(page);
          });
    } else if (unstoredEntries.isEmpty()) {
      onPage.accept(builder.buildPage(unstoredEntries));
    } else {
      store.read(() -> builder.buildPage(unstoredEntries), onPage);
    }
  }

  /** Returns the stored state of a shard that splits off this one. */
  public StoreBatch forkState(int childShardId) {
    if (!isRecording()) {
      return writer -> {};
    }
    byte[] key = encodeMetadataKey(childShardId);
    byte[] metadata = encodeMetadata(List.of(), List.of(), List.of());
    byte[] clock = encodeClock();
    return writer -> {
      writer.put(key, metadata);
      writer.put(encodeClockKey(childShardId), clock);
    };
  }

  /** Returns the changes since the last checkpoint. */
  public StoreBatch takeCheckpoint() {
    if (!isRecording() && !hasStoredMetadata) {
      return writer -> {};
    }
    hasStoredMetadata = isRecording();
    retentionClock.onCheckpointTaken();
    byte[] metadata =
        !isRecording()
            ? null
            : encodeMetadata(
                segments.listSegments(),
                List.copyOf(earlierPrepares),
                logicalWritesByPrepare.entrySet().stream()
                    .map(entry -> new FeedMetadata.Description(entry.getKey(), entry.getValue()))
                    .toList());
    byte[] clock = encodeClock();
    List<ChunkBuffer> newChunks = dirtyEntries.getChunks();
    long deletedTimestamp = isRecording() ? droppedTimestamp : Long.MAX_VALUE - 1;
    checkpointEntries = dirtyEntries;
    dirtyEntries = new UnstoredEntries();
    maxCheckpointTimestamp = segments.findMaxTimestamp();
    droppedTimestamp = 0;
    return writer -> {
      chunks.writeChunks(writer, newChunks);
      if (deletedTimestamp != 0) {
        chunks.deleteChunks(writer, deletedTimestamp);
      }
      if (metadata == null) {
        writer.delete(metadataKey);
        writer.delete(clockKey);
      } else {
        writer.put(metadataKey, metadata);
        writer.put(clockKey, clock);
      }
    };
  }

  public void onCheckpointWritten() {
    checkpointEntries = new UnstoredEntries();
    maxStoredTimestamp = Math.max(maxStoredTimestamp, maxCheckpointTimestamp);
  }

  private boolean dropEntries(long maxBytes) {
    long timestamp = segments.dropSegments(this::isObsolete, maxBytes);
    startTimestamp = Math.max(startTimestamp, timestamp);
    droppedTimestamp = Math.max(droppedTimestamp, timestamp);
    return timestamp != 0;
  }

  private boolean isObsolete(FeedMetadata.Segment segment) {
    long ageMs = retentionClock.getTimeMs() - segment.extendedAtMs();
    return ageMs > getMaxRetentionMs()
        || (ageMs > Math.max(retentionMs, MIN_LEASED_RETENTION_MS)
            && leasesById.values().stream()
                .allMatch(lease -> lease.savedTimestamp() >= segment.maxTimestamp()));
  }

  private void updateMaxLeaseDuration() {
    maxLeaseDurationMs =
        leasesById.values().stream().mapToLong(FeedMetadata.Lease::getDurationMs).max().orElse(0);
  }

  private long getMaxRetentionMs() {
    return Math.max(retentionMs, maxLeaseDurationMs);
  }

  private byte[] encodeClockKey(int shardId) {
    return StoreKeys.encodeMetadataKey(shardId, directory + "/clock");
  }

  private byte[] encodeClock() {
    return ByteBuffer.allocate(Long.BYTES).putLong(lastLoggedTimestamp).array();
  }

  private byte[] encodeMetadataKey(int shardId) {
    return StoreKeys.encodeMetadataKey(shardId, directory + "/state");
  }

  private byte[] encodeMetadata(
      List<FeedMetadata.Segment> storedSegments,
      List<TxnId> prepares,
      List<FeedMetadata.Description> descriptions) {
    return FeedMetadata.CODEC.encode(
        new FeedMetadata(
            FeedMetadata.FORMAT_VERSION,
            retentionMs,
            List.copyOf(leasesById.values()),
            startTimestamp,
            storedSegments,
            prepares,
            descriptions,
            retentionClock.getTimeMs()));
  }
}
