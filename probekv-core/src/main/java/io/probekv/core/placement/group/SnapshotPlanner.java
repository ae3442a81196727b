package io.probekv.core.placement.group;

import io.probekv.core.runtime.HybridClock;
import io.probekv.core.runtime.Loop;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.FailureReason;
import io.probekv.protocol.SnapshotInfo;
import io.probekv.protocol.backup.BackupJob;
import io.probekv.protocol.client.ClusterReply;
import io.probekv.protocol.client.ClusterRequest;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.peer.PlacementMessage;
import io.probekv.protocol.snapshot.SnapshotCatalog;
import io.probekv.protocol.snapshot.SnapshotCatalog.Entry;
import io.probekv.protocol.snapshot.SnapshotCatalog.Phase;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The placement leader's side of named snapshots: it answers their requests, and decides their
 * catalog. A snapshot starts in the future, and is published once every shard has logged it in
 * time.
 */
public final class SnapshotPlanner {
  private static final Logger LOG = LoggerFactory.getLogger(SnapshotPlanner.class);

  /** Twice the lead that a new leader's timestamps can have. It doubles with each failed start. */
  private static final long MIN_LEAD_MICROS = 2 * HybridClock.MAX_LEAD_MICROS;

  private static final long MAX_LEAD_MICROS = 5_000_000;

  /** A starting snapshot is removed once its request has not been repeated for this long. */
  private static final long REQUEST_TIMEOUT_MS = 3000;

  /** A deletion waits this long for the shards, so that it also succeeds while one is down. */
  private static final long DELETION_TIMEOUT_MS = 2000;

  private final Loop loop;
  private final PlacementGroup group;
  private final HybridClock clock;
  private final CatalogDistributor distributor;

  /** Repeats the requests that wait for the catalog, sooner than their servers do. */
  private final Map<ClusterRequest.SnapshotRequest, Runnable> retriesByRequest =
      new LinkedHashMap<>();

  private long leadMicros = MIN_LEAD_MICROS;
  private long startRequestMs;

  SnapshotPlanner(Loop loop, PlacementGroup group) {
    this.loop = loop;
    this.group = group;
    clock = group.getClock();
    distributor = new CatalogDistributor(loop, group);
    startRequestMs = loop.getMonotonicMs();
  }

  /** Returns null if {@code request} must be repeated. */
  @Nullable Reply handleRequest(ClusterRequest.SnapshotRequest request, Runnable retry) {
    if (!isClockSet()) {
      return null;
    }
    Reply reply;
    if (request instanceof ClusterRequest.CreateSnapshot create) {
      reply = createSnapshot(create);
    } else if (request instanceof ClusterRequest.DeleteSnapshot delete) {
      reply = deleteSnapshot(delete);
    } else {
      reply = describeEntries(group.getSnapshots().entries());
    }
    if (reply == null) {
      retriesByRequest.put(request, retry);
    } else {
      retriesByRequest.remove(request);
    }
    return reply;
  }

  private @Nullable Reply createSnapshot(ClusterRequest.CreateSnapshot request) {
    SnapshotCatalog catalog = group.getSnapshots();
    Entry existing = catalog.findEntry(request.name());
    if (existing != null && existing.requestId() == request.requestId()) {
      if (existing.phase() == Phase.STARTING) {
        startRequestMs = loop.getMonotonicMs();
        return null;
      }
      return distributor.isSynced() && (existing.isScheduled() || hasPassed(existing.timestamp()))
          ? describeEntries(List.of(existing))
          : null;
    }
    Reply refusal = findRefusal(request, existing);
    if (refusal == null && findStartingEntry() == null && group.canPropose()) {
      boolean isScheduled = request.timestamp() != 0;
      leadMicros = MIN_LEAD_MICROS;
      startRequestMs = loop.getMonotonicMs();
      replaceEntry(
          existing,
          new Entry(
              request.name(),
              request.requestId(),
              isScheduled ? request.timestamp() : clock.nextTimestamp() + leadMicros,
              isScheduled,
              request.keepMs(),
              Phase.STARTING,
              ""));
    }
    return refusal;
  }

  private @Nullable Reply findRefusal(
      ClusterRequest.CreateSnapshot request, @Nullable Entry existing) {
    String problem = request.findProblem();
    if (problem != null) {
      return Reply.Failure.of(ErrorCode.ERR, problem);
    }
    if (group.getSnapshots().removedRequestIds().contains(request.requestId())) {
      return Reply.Failure.of(
          ErrorCode.ERR,
          "the snapshot '" + request.name() + "' was created, and has been deleted or has expired");
    }
    if (group.getBackupJobs().stream()
        .anyMatch(
            job ->
                job.hasEnded() && BackupJob.formatSnapshotName(job.id()).equals(request.name()))) {
      // The request is of a deposed coordinator, and nobody would delete the snapshot.
      return Reply.Failure.of(
          ErrorCode.ERR, "the snapshot '" + request.name() + "' is of a backup job that has ended");
    }
    if (existing != null && existing.phase() == Phase.PUBLISHED) {
      return Reply.Failure.of(
          ErrorCode.ERR,
          FailureReason.SNAPSHOT_EXISTS,
          "the snapshot '"
              + request.name()
              + "' already exists, at "
              + SnapshotInfo.toInstant(existing.timestamp()));
    }
    if (request.timestamp() != 0 && hasPassed(request.timestamp())) {
      return Reply.Failure.of(
          ErrorCode.ERR,
          "the time "
              + SnapshotInfo.toInstant(request.timestamp())
              + " had passed before every shard knew of the snapshot; the cluster's time is "
              + SnapshotInfo.toInstant(clock.readTimeMicros()));
    }
    return group.getSnapshots().streamEntries(Phase.PUBLISHED).count() < SnapshotCatalog.MAX_COUNT
        ? null
        : Reply.Failure.of(
            ErrorCode.ERR,
            "the cluster has the limit of "
                + SnapshotCatalog.MAX_COUNT
                + " snapshots; see 'probekv snapshot delete'");
  }

  private @Nullable Reply deleteSnapshot(ClusterRequest.DeleteSnapshot request) {
    Entry entry = group.getSnapshots().findEntry(request.name());
    if (entry != null && entry.timestamp() == request.timestamp()) {
      replaceEntry(entry, null);
      return null;
    }
    return group.getSnapshots().version() == 0
            || distributor.isSynced()
            || distributor.getVersionAgeMs() >= DELETION_TIMEOUT_MS
        ? new Reply.Ok()
        : null;
  }

  private Reply describeEntries(List<Entry> entries) {
    return new ClusterReply.Snapshots(
        entries.stream()
            .filter(entry -> entry.phase() != Phase.STARTING)
            .sorted(Comparator.comparingLong(Entry::timestamp))
            .map(this::describeEntry)
            .toList());
  }

  private SnapshotInfo describeEntry(Entry entry) {
    SnapshotInfo.State keptState =
        hasPassed(entry.timestamp()) ? SnapshotInfo.State.READY : SnapshotInfo.State.SCHEDULED;
    return new SnapshotInfo(
        entry.name(),
        entry.timestamp(),
        entry.getExpiryTimestamp(),
        entry.phase() == Phase.DROPPED ? SnapshotInfo.State.DROPPED : keptState,
        entry.dropReason(),
        distributor.sumStoredBytes(entry.timestamp()));
  }

  public void handleReport(PlacementMessage.SnapshotReport report) {
    if (report.timestamp() != Long.MAX_VALUE) {
      clock.observeTimestamp(report.timestamp());
    }
    SnapshotCatalog reported = report.catalog();
    // The group's log was lost, and a shard has a later part of it.
    if (reported != null
        && reported.version() > group.getSnapshots().version()
        && group.canPropose()) {
      group.proposeSnapshots(reported, this::onCatalogChanged);
    }
    boolean wasSynced = distributor.isSynced();
    distributor.recordReport(report);
    Entry starting = findStartingEntry();
    if (starting != null && distributor.isConfirmed()) {
      replaceEntry(starting, starting.withPhase(Phase.PUBLISHED, ""));
    } else if (!wasSynced && distributor.isSynced()) {
      retryRequests();
    }
  }

  public void handleLoss(PlacementMessage.SnapshotLost lost) {
    Entry entry =
        group
            .getSnapshots()
            .streamEntries(Phase.PUBLISHED)
            .filter(published -> published.timestamp() == lost.timestamp())
            .findFirst()
            .orElse(null);
    if (entry != null && group.canPropose()) {
      LOG.warn("Dropping the snapshot '{}': {}", entry.name(), lost.reason());
      loop.getMeters().counter(SnapshotCatalog.DROPPED_METRIC).increment();
      replaceEntry(entry, entry.withPhase(Phase.DROPPED, lost.reason()));
    }
  }

  void tick() {
    distributor.sendDueMessages();
    retriesByRequest.clear();
    SnapshotCatalog catalog = group.getSnapshots();
    if (catalog.entries().isEmpty() || !isClockSet() || !group.canPropose()) {
      return;
    }
    Entry starting = findStartingEntry();
    if (starting != null) {
      advanceStart(starting);
    }
    long droppedCount = catalog.streamEntries(Phase.DROPPED).count();
    catalog.entries().stream()
        .filter(
            entry ->
                hasPassed(entry.getExpiryTimestamp())
                    || (entry.phase() == Phase.DROPPED && droppedCount > SnapshotCatalog.MAX_COUNT))
        .findFirst()
        .ifPresent(entry -> replaceEntry(entry, null));
  }

  private void advanceStart(Entry starting) {
    boolean isLate = hasPassed(starting.timestamp());
    if (distributor.isConfirmed()) {
      replaceEntry(starting, starting.withPhase(Phase.PUBLISHED, ""));
    } else if (loop.getMonotonicMs() - startRequestMs > REQUEST_TIMEOUT_MS
        || (isLate && starting.isScheduled())) {
      replaceEntry(starting, null);
    } else if (isLate) {
      leadMicros = Math.min(MAX_LEAD_MICROS, 2 * leadMicros);
      replaceEntry(starting, starting.withTimestamp(clock.nextTimestamp() + leadMicros));
    }
  }

  /** Does nothing while another proposal is pending, so its callers are repeated. */
  private void replaceEntry(@Nullable Entry removed, @Nullable Entry added) {
    if (group.canPropose()) {
      group.proposeSnapshots(
          group.getSnapshots().replaceEntry(removed, added), this::onCatalogChanged);
    }
  }

  private void onCatalogChanged() {
    distributor.sendDueMessages();
    retryRequests();
  }

  private void retryRequests() {
    List.copyOf(retriesByRequest.values()).forEach(Runnable::run);
  }

  private @Nullable Entry findStartingEntry() {
    return group.getSnapshots().streamEntries(Phase.STARTING).findAny().orElse(null);
  }

  private boolean isClockSet() {
    return clock.getPhysicalMicros() > 0;
  }

  private boolean hasPassed(long timestamp) {
    return timestamp <= clock.readTimeMicros();
  }
}
