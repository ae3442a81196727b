package io.probekv.core.shard.read;

import io.probekv.core.runtime.Interval;
import io.probekv.core.runtime.Loop;
import io.probekv.core.shard.data.PinnedSnapshot;
import io.probekv.core.shard.environment.ReadBudget;
import io.probekv.core.storage.Store;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.Limits;
import io.probekv.protocol.ScanEntry;
import io.probekv.protocol.TxnId;
import io.probekv.protocol.ValueKind;
import io.probekv.protocol.peer.CoordinatorMessage;
import io.probekv.protocol.peer.ShardMessage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The snapshots that scans have pinned on one loop. A pin outlives leader changes, moves and
 * splits.
 */
public final class SnapshotPins {
  static final int MAX_PIN_COUNT = 4096;

  private static final long CHECK_PERIOD_MS = 5000;
  private static final int MAX_UNANSWERED_CHECKS = 3;

  /** Pages that are read at once. Each occupies a thread, and up to 2 MiB. */
  private static final int MAX_ACTIVE_READS = 4;

  record ReadResult(CoordinatorMessage.Response response, long sizeBytes) {}

  private record Pin(
      ShardMessage.PinSnapshot call,
      PinnedSnapshot snapshot,
      CoordinatorMessage.Pinned response,
      long sizeBytes) {}

  private static final class Owner {
    /** The reads that are queued or active, by wait id. A resent one is ignored. */
    final Set<Integer> pendingWaitIds = new HashSet<>();

    int activeReadCount;
    boolean isReleased;

    final Map<Integer, Pin> pinsByWaitId = new HashMap<>();
    final int shardId;
    int unansweredCheckCount;

    Owner(int shardId) {
      this.shardId = shardId;
    }
  }

  private final Loop loop;
  private final Store store;
  private final ReadBudget readBudget;
  private final Map<TxnId, Owner> owners = new LinkedHashMap<>();
  private final Interval checkInterval = new Interval(CHECK_PERIOD_MS);
  private final ArrayDeque<Runnable> queuedReads = new ArrayDeque<>();
  private final Set<CallId> unpinnedReads = new HashSet<>();
  private int activeReadCount;
  private int pinCount;
  private long pinnedBytes;

  public SnapshotPins(Loop loop, Store store, ReadBudget readBudget) {
    this.store = store;
    this.readBudget = readBudget;
    this.loop = loop;
  }

  long getPinnedBytes() {
    return pinnedBytes;
  }

  boolean hasPin(ShardMessage.PinSnapshot call) {
    return findPin(call.txnId(), call.waitId()) != null;
  }

  public int size() {
    return pinCount;
  }

  /**
   * Repeats the response to {@code call}, or returns false if it has no pin here. A new response
   * could fail, or list the striped keys of another snapshot than the pinned one.
   */
  boolean tryRepeatResponse(ShardMessage.PinSnapshot call) {
    Pin pin = findPin(call.txnId(), call.waitId());
    if (pin != null) {
      loop.send(call.txnId().serverId(), pin.response());
    }
    return pin != null;
  }

  /**
   * Takes over {@code snapshot}, which serves {@code call} and holds {@code sizeBytes} of heap. The
   * pin must be new, and within {@link #MAX_PIN_COUNT}.
   */
  void addPin(
      ShardMessage.PinSnapshot call,
      PinnedSnapshot snapshot,
      CoordinatorMessage.Pinned response,
      long sizeBytes) {
    loop.getMemory().chargeBytes(sizeBytes);
    pinnedBytes += sizeBytes;
    Owner owner = owners.computeIfAbsent(call.txnId(), unused -> new Owner(call.shardId()));
    owner.pinsByWaitId.put(call.waitId(), new Pin(call, snapshot, response, sizeBytes));
    pinCount++;
  }

  public void readPage(ShardMessage.ReadPage read) {
    Pin pin = findPin(read.txnId(), read.pinWaitId());
    if (pin == null) {
      loop.send(
          read.txnId().serverId(),
          new CoordinatorMessage.Rejected(
              read.txnId(),
              read.waitId(),
              ErrorCode.UNAVAILABLE,
              "lost the scan's snapshot on server " + loop.getServerId()));
      return;
    }
    queueRead(
        read,
        () ->
            describePage(
                read,
                pin.snapshot()
                    .readPage(
                        read.prefix(),
                        read.bounds(),
                        read.cursor(),
                        read.endSlot(),
                        read.limit())));
  }

  /**
   * Serves {@code read} if its transaction has pinned its keys here for a scan of many slots. The
   * undo log may no longer have the snapshot. Returns false if it has not.
   */
  public boolean tryReadKeys(ShardMessage.ReadSnapshot read) {
    Owner owner = owners.isEmpty() ? null : owners.get(read.txnId());
    if (owner == null || read.mode() != ShardMessage.SnapshotMode.READ_AT) {
      return false;
    }
    for (Pin pin : owner.pinsByWaitId.values()) {
      if (coversRead(pin.call(), read)) {
        queueRead(read, () -> collectValues(pin.snapshot(), read, read.timestamp(), read.keys()));
        return true;
      }
    }
    return false;
  }

  /** A scan of one hash tag leaves its reads to the leader, whose stripe planner counts them. */
  private static boolean coversRead(ShardMessage.PinSnapshot pin, ShardMessage.ReadSnapshot read) {
    return pin.timestamp() == read.timestamp()
        && pin.endSlot() - pin.firstSlot() > 1
        && read.keys().stream()
            .allMatch(key -> key.getSlot() >= pin.firstSlot() && key.getSlot() < pin.endSlot());
  }

  /** {@code reader} runs off the loop. */
  private void queueRead(ShardMessage.Call read, Supplier<ReadResult> reader) {
    Owner owner = Objects.requireNonNull(owners.get(read.txnId()));
    if (owner.pendingWaitIds.add(read.waitId())) {
      queuedReads.add(() -> startRead(owner, read, reader));
      startQueuedReads();
    }
  }

  private void startQueuedReads() {
    while (activeReadCount < MAX_ACTIVE_READS && !queuedReads.isEmpty()) {
      queuedReads.remove().run();
    }
  }

  private void startRead(Owner owner, ShardMessage.Call read, Supplier<ReadResult> reader) {
    if (owner.isReleased) {
      return;
    }
    owner.activeReadCount++;
    runRead(
        read,
        reader,
        () -> {
          owner.activeReadCount--;
          owner.pendingWaitIds.remove(read.waitId());
          if (owner.isReleased) {
            closeIfIdle(owner);
          }
          return !owner.isReleased;
        });
  }

  /**
   * Serves {@code read} from a snapshot that is pinned only meanwhile. Returns false if too many
   * such reads wait.
   *
   * @param pinSnapshot returns null once it has answered the read itself
   * @param reader runs off the loop
   */
  boolean tryQueueUnpinnedRead(
      ShardMessage.Call read,
      Supplier<@Nullable PinnedSnapshot> pinSnapshot,
      Function<PinnedSnapshot, ReadResult> reader) {
    CallId id = new CallId(read.txnId(), read.waitId());
    if (unpinnedReads.size() >= MAX_PIN_COUNT) {
      return unpinnedReads.contains(id);
    }
    if (unpinnedReads.add(id)) {
      queuedReads.add(
          () -> {
            PinnedSnapshot snapshot = pinSnapshot.get();
            if (snapshot == null) {
              unpinnedReads.remove(id);
              return;
            }
            runRead(
                read,
                () -> reader.apply(snapshot),
                () -> {
                  snapshot.close();
                  return unpinnedReads.remove(id);
                });
          });
      startQueuedReads();
    }
    return true;
  }

  /** {@code finishRead} returns whether {@code read} still needs its response. */
  private void runRead(
      ShardMessage.Call read, Supplier<ReadResult> reader, BooleanSupplier finishRead) {
    activeReadCount++;
    store.read(
        reader,
        result -> {
          activeReadCount--;
          // Without a budget the coordinator sends the call again, which keeps a long scan alive.
          if (finishRead.getAsBoolean()
              && readBudget.trySpend(result.sizeBytes(), result.sizeBytes())) {
            loop.send(read.txnId().serverId(), result.response());
          }
          startQueuedReads();
        });
  }

  static ReadResult describePage(ShardMessage.Call read, PinnedSnapshot.Page page) {
    long pageBytes =
        page.entries().stream()
            .mapToLong(entry -> entry.key().getBytes().length + entry.value().length)
            .sum();
    return new ReadResult(
        new CoordinatorMessage.PageRead(
            read.txnId(), read.waitId(), page.entries(), page.nextCursor()),
        pageBytes);
  }

  static ReadResult collectValues(
      PinnedSnapshot snapshot, ShardMessage.Call read, long timestamp, List<Key> keys) {
    int keyCount = keys.size();
    List<byte @Nullable []> values = new ArrayList<>(keyCount);
    byte[] kinds = new byte[keyCount];
    long[] ttlsMs = new long[keyCount];
    long valueBytes = 0;
    for (int i = 0; i < keyCount; i++) {
      ScanEntry entry = snapshot.readEntry(keys.get(i));
      values.add(entry == null ? null : entry.value());
      kinds[i] = (entry == null ? ValueKind.PLAIN : entry.kind()).toByte();
      ttlsMs[i] = entry == null ? 0 : entry.ttlMs();
      valueBytes += entry == null ? 0 : entry.value().length;
      if (valueBytes > Limits.MAX_REPLY_BYTES) {
        String excess =
            Limits.describeExcess("reply size in bytes", valueBytes, Limits.MAX_REPLY_BYTES);
        return new ReadResult(
            new CoordinatorMessage.Rejected(read.txnId(), read.waitId(), ErrorCode.ERR, excess), 0);
      }
    }
    return new ReadResult(
        new CoordinatorMessage.Completed(
            read.txnId(), read.waitId(), timestamp, values, kinds, ttlsMs),
        valueBytes);
  }

  public void releasePins(TxnId txnId) {
    Owner owner = owners.remove(txnId);
    if (owner != null) {
      owner.isReleased = true;
      closeIfIdle(owner);
    }
  }

  private void closeIfIdle(Owner owner) {
    if (owner.activeReadCount == 0) {
      pinCount -= owner.pinsByWaitId.size();
      for (Pin pin : owner.pinsByWaitId.values()) {
        pin.snapshot().close();
        loop.getMemory().releaseBytes(pin.sizeBytes());
        pinnedBytes -= pin.sizeBytes();
      }
    }
  }

  public void checkOwners() {
    if (!checkInterval.tryStart(loop.getMonotonicMs())) {
      return;
    }
    new LinkedHashMap<>(owners)
        .forEach(
            (txnId, owner) -> {
              if (owner.unansweredCheckCount++ == MAX_UNANSWERED_CHECKS) {
                releasePins(txnId);
              } else {
                loop.send(
                    txnId.serverId(),
                    new CoordinatorMessage.CheckOwners(
                        txnId.loopIndex(),
                        owner.shardId,
                        List.of(new CoordinatorMessage.OwnerStatus(txnId, new int[0]))));
              }
            });
  }

  public void handleOwnerReport(ShardMessage.OwnerReport report) {
    report.ended().forEach(this::releasePins);
    for (TxnId txnId : report.active()) {
      Owner owner = owners.get(txnId);
      if (owner != null) {
        owner.unansweredCheckCount = 0;
      }
    }
  }

  private @Nullable Pin findPin(TxnId txnId, int waitId) {
    Owner owner = owners.get(txnId);
    return owner == null ? null : owner.pinsByWaitId.get(waitId);
  }
}
