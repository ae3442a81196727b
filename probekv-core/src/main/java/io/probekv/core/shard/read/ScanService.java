package io.probekv.core.shard.read;

import io.probekv.core.flow.FairShare;
import io.probekv.core.flow.MemoryBudget;
import io.probekv.core.shard.data.PinnedSnapshot;
import io.probekv.core.shard.data.RecentChanges;
import io.probekv.core.shard.data.RetainedSnapshot;
import io.probekv.core.shard.data.RetainedSnapshots;
import io.probekv.core.shard.data.ShardData;
import io.probekv.core.shard.data.SnapshotChanges;
import io.probekv.core.shard.environment.CommandLog;
import io.probekv.core.shard.environment.LeaderComponent;
import io.probekv.core.shard.environment.ShardEnvironment;
import io.probekv.core.shard.leader.LeaderContext;
import io.probekv.core.shard.locking.ShardTransaction;
import io.probekv.core.shard.state.ShardCommand;
import io.probekv.core.storage.SnapshotTooOldException;
import io.probekv.core.storage.StoredValues;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.ValueKind;
import io.probekv.protocol.peer.CoordinatorMessage;
import io.probekv.protocol.peer.ShardMessage;
import io.probekv.protocol.stripe.StripedKey;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A shard leader's side of scans: it pins their snapshots, and has the replicas retain those of
 * long ones.
 *
 * <p>Retention takes two log records. From the first on, each replica keeps the values that it
 * replaces. The second has those that were replaced until then, which only the leader's cache
 * holds. See journal/decisions/scan-restarts.md.
 */
public final class ScanService implements LeaderComponent {
  /** A lease that has missed two renewals probably has no coordinator. */
  private static final long SUSPENSION_DELAY_MS = 25_000;

  /** By default a client resumes a scan for this long, which the shard cannot tell from its end. */
  private static final long RESUMPTION_TIMEOUT_MS = 30_000;

  /**
   * From {@code suspendedMs} on, a new snapshot may replace the leased one.
   *
   * @param isInherited whether this leader has had no message for it
   */
  private record Lease(long suspendedMs, long endMs, boolean isInherited) {}

  /** Identifies one transaction's snapshot. */
  private record LeaseKey(long timestamp, long leaseId) {}

  // Small pins, and a small total, are admitted on a busy server too.
  private static final int SMALL_PIN_BYTES = 512;
  private static final int SMALL_TOTAL_BYTES = 1 << 20;

  private final LeaderContext context;
  private final ShardEnvironment environment;
  private final ReadBarrier barrier;
  private final HistoryReadQueue historyReads;
  private final SnapshotPins pins;
  private final ShardData data;
  private final RecentChanges recentChanges;
  private final RetainedSnapshots retainedSnapshots;
  private final TrackedChanges trackedChanges;

  /** At or after every prepare of an earlier leader. */
  private final long leadershipTimestamp;

  private final Map<CallId, RetainedSnapshot> startingCalls = new LinkedHashMap<>();

  private final Map<Long, Lease> leasesBySnapshot = new HashMap<>();

  public ScanService(
      LeaderContext context,
      ReadBarrier barrier,
      HistoryReadQueue historyReads,
      SnapshotPins pins) {
    this.historyReads = historyReads;
    this.context = context;
    this.barrier = barrier;
    this.pins = pins;
    environment = context.environment;
    data = context.state.getData();
    recentChanges = data.getRecentChanges();
    retainedSnapshots = data.getRetainedSnapshots();
    trackedChanges = new TrackedChanges(context.loop, recentChanges, pins);
    leadershipTimestamp = context.clock.getLatestTimestamp();
    retainedSnapshots.listSnapshots().forEach(this::inheritLease);
  }

  @Override
  public Class<ShardMessage.ScanMessage> getMessageFamily() {
    return ShardMessage.ScanMessage.class;
  }

  @Override
  public void handleMessage(int senderId, ShardMessage message) {
    if (message instanceof ShardMessage.PinSnapshot pin) {
      pinSnapshot(pin);
    } else if (message instanceof ShardMessage.RetainSnapshot retain) {
      retainSnapshot(retain);
    } else {
      setLease((ShardMessage.SetSnapshotLease) message);
    }
  }

  private void inheritLease(RetainedSnapshot snapshot) {
    ShardMessage.SetSnapshotLease last = retainedSnapshots.getLastLease(snapshot.id());
    long ageMs =
        last == null || last.isHeld()
            ? retainedSnapshots.getLeaseAgeMs(snapshot.id())
            : ShardMessage.SetSnapshotLease.DURATION_MS;
    grantLease(
        snapshot,
        last != null && last.isSuspended() ? 0 : SUSPENSION_DELAY_MS - ageMs,
        ageMs,
        true);
  }

  private void pinSnapshot(ShardMessage.PinSnapshot pin) {
    if (pins.tryRepeatResponse(pin)) {
      return;
    }
    RetainedSnapshot retained =
        retainedSnapshots.findSnapshot(pin.timestamp(), pin.firstSlot(), pin.endSlot());
    Runnable pinAfterCheckpoint =
        () ->
            context.replica.requestCheckpoint(
                () ->
                    readHistory(
                        pin,
                        retained == null ? pin.timestamp() : Long.MAX_VALUE,
                        () -> addPin(pin, retained)));
    if (retained != null) {
      pinAfterCheckpoint.run();
    } else if (!pin.isResumed()) {
      barrier.awaitCommits(pin, pin.timestamp(), pinAfterCheckpoint);
    } else if (context.checkSlot(pin, pin.endSlot() - 1)) {
      context.replica.confirmLeadership(() -> rejectUnretainedSnapshot(pin));
    }
  }

  /** Runs {@code read}, which examines every version of the loop after {@code timestamp}. */
  private void readHistory(ShardMessage.Call call, long timestamp, Runnable read) {
    historyReads.runOrDefer(
        call,
        () -> recentChanges.hasManyVersionsAfter(timestamp),
        read,
        () -> readHistory(call, timestamp, read));
  }

  private void addPin(ShardMessage.PinSnapshot pin, @Nullable RetainedSnapshot retained) {
    if (context.log.isClosed()
        || pins.tryRepeatResponse(pin)
        || !context.checkSlot(pin, pin.endSlot() - 1)) {
      return;
    }
    if (pins.size() >= SnapshotPins.MAX_PIN_COUNT
        || FairShare.exceedsShare(
            pin.connectionPinCount(), pins.size(), SnapshotPins.MAX_PIN_COUNT)) {
      environment.rejectCall(
          pin,
          ErrorCode.OVERLOADED,
          "already serves this connection's share of the limit of "
              + SnapshotPins.MAX_PIN_COUNT
              + " scans");
      return;
    }
    try {
      long sizeBytes =
          retained != null
              ? 0
              : recentChanges.estimateEarlierBytes(pin.timestamp(), pin.firstSlot(), pin.endSlot());
      if (!hasMemoryFor(sizeBytes)) {
        environment.rejectCall(
            pin,
            ErrorCode.OVERLOADED,
            "has no memory for the " + sizeBytes + " bytes that changed after the scan's snapshot");
        return;
      }
      PinnedSnapshot snapshot;
      List<StripedKey> stripedKeys;
      if (retained != null) {
        snapshot = data.getReplacedValues().pinRetained(retained);
        stripedKeys = retained.stripedKeys();
      } else {
        SnapshotChanges changes =
            recentChanges.readChanges(pin.timestamp(), pin.firstSlot(), pin.endSlot());
        snapshot = recentChanges.pinSnapshot(changes);
        stripedKeys = changes.getStripedKeys();
        if (pin.mayBeRetained()) {
          trackedChanges.addChanges(pin, changes);
        }
      }
      if (snapshot == null) {
        // It was dropped meanwhile, but it may have been another scan's.
        pinSnapshot(pin);
        return;
      }
      CoordinatorMessage.Pinned response =
          new CoordinatorMessage.Pinned(pin.txnId(), pin.waitId(), stripedKeys);
      pins.addPin(pin, snapshot, response, sizeBytes);
      environment.sendResponse(response);
    } catch (SnapshotTooOldException e) {
      environment.rejectOldSnapshot(pin, e);
    }
  }

  /** Pins can stay for long, so they stop below the use at which any transaction is refused. */
  private boolean hasMemoryFor(long sizeBytes) {
    MemoryBudget memory = context.loop.getMemory();
    boolean isSmall =
        sizeBytes <= SMALL_PIN_BYTES || pins.getPinnedBytes() + sizeBytes <= SMALL_TOTAL_BYTES;
    return isSmall
        ? memory.hasRoomFor(sizeBytes)
        : memory.getUsedBytes() + sizeBytes <= memory.getLimitBytes() / 5 * 2;
  }

  private void rejectUnretainedSnapshot(ShardMessage.PinSnapshot pin) {
    environment.rejectCall(
        pin,
        ErrorCode.ABORTED,
        "has not retained the scan's snapshot at timestamp " + pin.timestamp());
  }

  /** Beyond a limit it completes {@code call} too, because the scan still has its pins. */
  private void retainSnapshot(ShardMessage.RetainSnapshot call) {
    barrier.awaitCommits(
        call, Math.max(call.timestamp(), leadershipTimestamp), () -> loadKeysAndStart(call));
  }

  private void loadKeysAndStart(ShardMessage.RetainSnapshot call) {
    List<Key> keys = data.findUncachedKeys(listRestoredKeys(call));
    if (keys.isEmpty()) {
      startSnapshot(call);
    } else {
      data.loadKeys(keys, isComplete -> startSnapshot(call));
    }
  }

  /**
   * Lists the keys of {@code call} that earlier leaders' undecided prepares write. Such a leader
   * may apply their outcome ahead of the log, and so before it retains the snapshot.
   */
  private List<Key> listRestoredKeys(ShardMessage.RetainSnapshot call) {
    List<Key> keys = new ArrayList<>(0);
    for (ShardTransaction writer : barrier.listWriters(List.of(), Long.MAX_VALUE)) {
      if (writer.getRequest() == null) {
        ShardCommand.Prepare prepare = Objects.requireNonNull(writer.getPrepare());
        prepare.writes().forEach(write -> keys.add(write.key()));
        prepare.replacements().forEach(replacement -> keys.add(replacement.key()));
      }
    }
    keys.removeIf(key -> key.getSlot() < call.firstSlot() || key.getSlot() >= call.endSlot());
    return keys;
  }

  private void startSnapshot(ShardMessage.RetainSnapshot call) {
    CallId callId = new CallId(call.txnId(), call.waitId());
    if (startingCalls.containsKey(callId) || !context.checkSlot(call, call.endSlot() - 1)) {
      return;
    }
    Map<LeaseKey, Set<Long>> idsByLease = groupRangeIds();
    Set<Long> ownIds =
        idsByLease.getOrDefault(new LeaseKey(call.timestamp(), call.leaseId()), Set.of());
    if (retainedSnapshots.hasSnapshot(
            call.leaseId(), call.timestamp(), call.firstSlot(), call.endSlot())
        || (ownIds.isEmpty() && !tryMakeRoom(idsByLease.values()))) {
      environment.completeCall(call, call.timestamp());
    } else if (ownIds.size() >= RetainedSnapshots.MAX_RANGE_COUNT) {
      // While the range that covers the shard is starting, a resend of the call gets the answer.
      if (startingCalls.values().stream().noneMatch(snapshot -> ownIds.contains(snapshot.id()))) {
        environment.completeCall(call, call.timestamp());
      }
    } else if (ownIds.size() == RetainedSnapshots.MAX_RANGE_COUNT - 1
        && (call.firstSlot() > context.state.getFirstSlot()
            || call.endSlot() < context.getEndSlot())) {
      loadKeysAndStart(extendToShard(call));
    } else {
      logStart(callId, call);
    }
  }

  private ShardMessage.RetainSnapshot extendToShard(ShardMessage.RetainSnapshot call) {
    return new ShardMessage.RetainSnapshot(
        call.shardId(),
        call.txnId(),
        call.waitId(),
        call.timestamp(),
        context.state.getFirstSlot(),
        context.getEndSlot(),
        call.counters(),
        call.counterValues(),
        call.leaseId());
  }

  private void logStart(CallId callId, ShardMessage.RetainSnapshot call) {
    RetainedSnapshot snapshot =
        new RetainedSnapshot(
            context.clock.nextTimestamp(),
            call.timestamp(),
            call.firstSlot(),
            call.endSlot(),
            null,
            List.of(),
            call.leaseId());
    startingCalls.put(callId, snapshot);
    grantLease(snapshot, SUSPENSION_DELAY_MS, 0, false);
    context.log.appendCommand(
        new ShardCommand.StartSnapshot(snapshot),
        () ->
            readHistory(
                call,
                call.timestamp(),
                () -> completeSnapshot(call, createCompletion(call, snapshot.id()))));
  }

  private void completeSnapshot(ShardMessage.RetainSnapshot call, ShardCommand completion) {
    context.log.appendCommand(
        completion,
        () -> {
          startingCalls.remove(new CallId(call.txnId(), call.waitId()));
          boolean isTooOld =
              !retainedSnapshots.hasSnapshot(
                      call.leaseId(), call.timestamp(), call.firstSlot(), call.endSlot())
                  && !exceedsSizeLimit(call);
          if (context.checkSlot(call, call.endSlot() - 1)) {
            environment.completeCall(
                call, isTooOld ? ShardMessage.RetainSnapshot.TOO_OLD : call.timestamp());
          }
        });
  }

  /** Returns whether so much changes that a later snapshot would probably be dropped too. */
  private boolean exceedsSizeLimit(ShardMessage.RetainSnapshot call) {
    try {
      return recentChanges.estimateEarlierBytes(call.timestamp(), call.firstSlot(), call.endSlot())
          > RecentChanges.MAX_EARLIER_BYTES;
    } catch (SnapshotTooOldException e) {
      return false;
    }
  }

  /**
   * Returns false if {@link RetainedSnapshots#MAX_COUNT} scans are known to run. The snapshots of
   * the others stay beyond that count while their scans may still continue.
   */
  private boolean tryMakeRoom(Collection<Set<Long>> snapshots) {
    if (snapshots.stream().filter(this::isActive).count() >= RetainedSnapshots.MAX_COUNT) {
      return false;
    }
    if (snapshots.size() >= RetainedSnapshots.MAX_COUNT) {
      dropInactiveSnapshot(
          snapshots.stream(),
          snapshots.size() >= RetainedSnapshots.MAX_TOTAL_COUNT
              ? Long.MAX_VALUE
              : context.loop.getMonotonicMs() - RESUMPTION_TIMEOUT_MS);
    }
    return true;
  }

  /** Drops the inactive snapshot that is suspended first, unless after {@code maxSuspendedMs}. */
  private void dropInactiveSnapshot(Stream<Set<Long>> snapshots, long maxSuspendedMs) {
    snapshots
        .filter(ids -> leasesBySnapshot.keySet().containsAll(ids))
        .filter(ids -> !isActive(ids) && getSuspendedMs(ids) <= maxSuspendedMs)
        .min(Comparator.comparingLong(this::getSuspendedMs))
        .ifPresent(ids -> ids.forEach(this::dropSnapshot));
  }

  private boolean isActive(Set<Long> ids) {
    return ids.stream()
        .map(id -> Objects.requireNonNull(leasesBySnapshot.get(id)))
        .anyMatch(
            lease -> !lease.isInherited() && lease.suspendedMs() > context.loop.getMonotonicMs());
  }

  private long getSuspendedMs(Set<Long> ids) {
    return ids.stream()
        .mapToLong(id -> Objects.requireNonNull(leasesBySnapshot.get(id)).suspendedMs())
        .max()
        .orElseThrow();
  }

  /** Groups the ids of the leased ranges, which are retained or starting. */
  private Map<LeaseKey, Set<Long>> groupRangeIds() {
    return Stream.concat(
            retainedSnapshots.listSnapshots().stream(), startingCalls.values().stream())
        .filter(snapshot -> leasesBySnapshot.containsKey(snapshot.id()))
        .collect(
            Collectors.groupingBy(
                snapshot -> new LeaseKey(snapshot.timestamp(), snapshot.leaseId()),
                LinkedHashMap::new,
                Collectors.mapping(RetainedSnapshot::id, Collectors.toSet())));
  }

  /** Returns the command that completes the started snapshot {@code id}, or else drops it. */
  private ShardCommand createCompletion(ShardMessage.RetainSnapshot call, long id) {
    long timestamp = call.timestamp();
    if (call.endSlot() > context.getEndSlot()) {
      return new ShardCommand.DropSnapshot(id);
    }
    try {
      SnapshotChanges changes = trackedChanges.takeChanges(call);
      if (changes == null) {
        if (!hasMemoryFor(
            recentChanges.estimateEarlierBytes(timestamp, call.firstSlot(), call.endSlot()))) {
          return new ShardCommand.DropSnapshot(id);
        }
        changes = recentChanges.readChanges(timestamp, call.firstSlot(), call.endSlot());
      }
      Map<Key, byte @Nullable []> valuesByKey = new LinkedHashMap<>(changes.getValues());
      for (int i = 0; i < call.counters().size(); i++) {
        Key counter = call.counters().get(i);
        byte[] stored =
            valuesByKey.containsKey(counter) ? valuesByKey.get(counter) : data.readLatest(counter);
        if (StoredValues.getKind(stored) == ValueKind.STRIPED) {
          valuesByKey.put(
              counter,
              StoredValues.encodeValue(
                  Objects.requireNonNull(call.counterValues().get(i)),
                  StoredValues.NO_EXPIRY,
                  ValueKind.PLAIN));
        }
      }
      long sizeBytes = 0;
      for (Key key : valuesByKey.keySet()) {
        sizeBytes += computeSize(key, valuesByKey.get(key));
      }
      for (Key key : listRestoredKeys(call)) {
        if (sizeBytes <= RecentChanges.MAX_EARLIER_BYTES && !valuesByKey.containsKey(key)) {
          valuesByKey.put(key, data.readLatest(key));
          sizeBytes += computeSize(key, valuesByKey.get(key));
        }
      }
      if (sizeBytes > RecentChanges.MAX_EARLIER_BYTES) {
        return new ShardCommand.DropSnapshot(id);
      }
      List<StripedKey> stripedKeys =
          changes.getStripedKeys().stream()
              .filter(striped -> !call.counters().contains(striped.key()))
              .toList();
      return new ShardCommand.CompleteSnapshot(
          new RetainedSnapshot(
              id,
              timestamp,
              call.firstSlot(),
              call.endSlot(),
              changes.getCutoff(),
              stripedKeys,
              call.leaseId()),
          List.copyOf(valuesByKey.keySet()),
          new ArrayList<>(valuesByKey.values()));
    } catch (SnapshotTooOldException e) {
      return new ShardCommand.DropSnapshot(id);
    }
  }

  private static long computeSize(Key key, byte @Nullable [] value) {
    return key.getBytes().length + (value == null ? 0L : value.length);
  }

  private void setLease(ShardMessage.SetSnapshotLease lease) {
    for (RetainedSnapshot snapshot : retainedSnapshots.listSnapshots()) {
      if (snapshot.matchesLease(lease)) {
        if (lease.isHeld()) {
          renewLease(snapshot, lease.isSuspended() ? 0 : SUSPENSION_DELAY_MS);
        } else {
          dropSnapshot(snapshot.id());
        }
      }
    }
  }

  @Override
  public void close() {
    trackedChanges.close();
  }

  @Override
  public void tick() {
    trackedChanges.tick();
    if (!leasesBySnapshot.isEmpty()) {
      leasesBySnapshot.entrySet().stream()
          .filter(lease -> lease.getValue().endMs() <= context.loop.getMonotonicMs())
          .map(Map.Entry::getKey)
          .toList()
          .forEach(this::dropSnapshot);
    }
  }

  private void renewLease(RetainedSnapshot snapshot, long suspensionDelayMs) {
    grantLease(snapshot, suspensionDelayMs, 0, false);
    context.log.appendCommand(
        new ShardCommand.RenewSnapshotLease(snapshot.id()), CommandLog.NO_CALLBACK);
  }

  private void grantLease(
      RetainedSnapshot snapshot, long suspensionDelayMs, long ageMs, boolean isInherited) {
    long nowMs = context.loop.getMonotonicMs();
    leasesBySnapshot.put(
        snapshot.id(),
        new Lease(
            nowMs + suspensionDelayMs,
            nowMs + ShardMessage.SetSnapshotLease.DURATION_MS - ageMs,
            isInherited));
  }

  private void dropSnapshot(long id) {
    startingCalls.values().removeIf(snapshot -> snapshot.id() == id);
    if (leasesBySnapshot.remove(id) != null) {
      context.log.appendCommand(new ShardCommand.DropSnapshot(id), CommandLog.NO_CALLBACK);
    }
  }
}
