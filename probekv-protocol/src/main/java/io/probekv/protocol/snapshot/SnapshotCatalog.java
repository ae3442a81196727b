package io.probekv.protocol.snapshot;

import io.probekv.protocol.wire.ClusterVersions;
import io.probekv.protocol.wire.Fixed;
import io.probekv.protocol.wire.Since;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The cluster's named snapshots. The placement group decides them, and every shard logs a copy.
 *
 * @param version the map's version at the last change, or 0
 * @param removedRequestIds the requests of the latest snapshots that were published and then
 *     removed, oldest first
 */
public record SnapshotCatalog(
    long version,
    List<Entry> entries,
    @Since(ClusterVersions.FOURTH) List<Long> removedRequestIds) {
  public static final SnapshotCatalog EMPTY = new SnapshotCatalog(0, List.of(), List.of());

  /** Bounds the entries that are not {@link Phase#DROPPED}, and separately those that are. */
  public static final int MAX_COUNT = 32;

  private static final int MAX_REMOVED_REQUEST_COUNT = 2 * MAX_COUNT;

  /** Counts the snapshots that the cluster has dropped before their expiry. */
  public static final String DROPPED_METRIC = "probekv.snapshots.dropped";

  public static final long MIN_KEEP_MS = 1000;
  public static final long MAX_KEEP_MS = 3660L * 24 * 3600 * 1000;

  /** How far the cluster has got with a snapshot. */
  public enum Phase {
    /** Some shard may not have it yet. At most one entry is in this phase. */
    STARTING,
    /** Every shard logged it before its timestamp. */
    PUBLISHED,
    /** A replica has lost it. The entry remains to explain that to its readers. */
    DROPPED
  }

  /**
   * One snapshot.
   *
   * @param requestId that of the request that created it
   * @param isScheduled whether the request chose {@code timestamp}
   */
  public record Entry(
      String name,
      @Fixed long requestId,
      @Fixed long timestamp,
      boolean isScheduled,
      long keepMs,
      Phase phase,
      String dropReason) {
    public long getExpiryTimestamp() {
      return timestamp + keepMs * 1000;
    }

    public Entry withTimestamp(long newTimestamp) {
      return new Entry(name, requestId, newTimestamp, isScheduled, keepMs, phase, dropReason);
    }

    public Entry withPhase(Phase newPhase, String reason) {
      return new Entry(name, requestId, timestamp, isScheduled, keepMs, newPhase, reason);
    }
  }

  /** Returns the catalog with {@code removed} replaced by {@code added}, at the same version. */
  public SnapshotCatalog replaceEntry(@Nullable Entry removed, @Nullable Entry added) {
    List<Entry> newEntries = new ArrayList<>(entries);
    newEntries.remove(removed);
    if (added != null) {
      newEntries.add(added);
    }
    List<Long> requestIds = new ArrayList<>(removedRequestIds);
    if (removed != null
        && removed.phase() != Phase.STARTING
        && (added == null || added.requestId() != removed.requestId())) {
      requestIds.add(removed.requestId());
      if (requestIds.size() > MAX_REMOVED_REQUEST_COUNT) {
        requestIds.remove(0);
      }
    }
    return new SnapshotCatalog(version, newEntries, requestIds);
  }

  public @Nullable Entry findEntry(String name) {
    return entries.stream().filter(entry -> entry.name().equals(name)).findAny().orElse(null);
  }

  public Stream<Entry> streamEntries(Phase phase) {
    return entries.stream().filter(entry -> entry.phase() == phase);
  }

  /** Returns the timestamps at which the replicas must keep their keys, one for each snapshot. */
  public List<Long> listKeptTimestamps() {
    return entries.stream()
        .filter(entry -> entry.phase() != Phase.DROPPED)
        .map(Entry::timestamp)
        .toList();
  }
}
