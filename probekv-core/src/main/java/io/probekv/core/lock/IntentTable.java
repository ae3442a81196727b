package io.probekv.core.lock;

import io.probekv.core.runtime.Interval;
import io.probekv.core.runtime.Loop;
import io.probekv.protocol.LockMode;
import io.probekv.protocol.TxnId;
import io.probekv.protocol.peer.LockIntent;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Collection;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The {@link LockIntent}s that conflict with the holders of one {@link LockTable}. Each is a {@link
 * Waiter} that only the deadlock detector sees: it is in no queue, is never granted, and delays no
 * request. Its owner is not the object that owns its transaction's holds.
 *
 * <p>The detector visits every intent in each period. So of a wait's locks that have the same
 * holders, and therefore the same edges, only the first gets one.
 */
public final class IntentTable {
  private record WaitKey(TxnId txnId, int waitId) {}

  private record Entry(Map<Lock, Waiter> waitersByLock, long expiryMs) {}

  private final Loop loop;
  private final Interval expiryInterval = new Interval(0);
  private final GrantScheduler scheduler;
  private final Map<WaitKey, Entry> entries = new LinkedHashMap<>();
  private final Set<Lock> locks = new LinkedHashSet<>();

  IntentTable(Loop loop, GrantScheduler scheduler) {
    this.loop = loop;
    this.scheduler = scheduler;
  }

  /**
   * Returns whether an intent conflicts with a hold. {@code holder} owns the holds of the announced
   * transaction, or is null if it has none.
   */
  public boolean putIntents(LockIntent.Announcement announcement, @Nullable LockOwner holder) {
    WaitKey waitKey = new WaitKey(announcement.txnId(), announcement.waitId());
    Entry entry = new Entry(new LinkedHashMap<>(), loop.getMonotonicMs() + announcement.ttlMs());
    Entry previous = entries.put(waitKey, entry);
    LockOwner owner = new LockOwner(announcement.txnId(), announcement.age(), announcement.label());

    LongSet holderHashes = new LongOpenHashSet();
    for (LockIntent intent : announcement.intents()) {
      Lock lock = scheduler.locks.findLock(intent.key());
      if (lock == null || entry.waitersByLock().containsKey(lock)) {
        continue;
      }
      Hold ownHold = holder == null ? null : lock.findHold(holder);
      boolean isUpgrade = ownHold != null && ownHold.mode != intent.mode();
      LockMode mode = isUpgrade ? LockMode.EXCLUSIVE : computeMode(lock, intent);
      if (!lock.isCompatible(mode, ownHold)) {
        // A renewed intent keeps its serial, which names its edges.
        Waiter waiter = previous == null ? null : previous.waitersByLock().get(lock);
        if (!holderHashes.add(lock.getHolderHash()) && waiter == null) {
          continue;
        }
        if (waiter == null || waiter.mode != mode || waiter.isUpgrade() != isUpgrade) {
          waiter = addWaiter(owner, lock, announcement.waitId(), mode, isUpgrade);
        }
        entry.waitersByLock().put(lock, waiter);
      }
    }
    if (previous != null) {
      previous
          .waitersByLock()
          .values()
          .removeIf(waiter -> entry.waitersByLock().get(waiter.lock) == waiter);
      removeWaiters(previous);
    }
    return !entry.waitersByLock().isEmpty();
  }

  /** Returns whether the wait had announced intents. */
  public boolean removeIntents(TxnId txnId, int waitId) {
    Entry entry = entries.remove(new WaitKey(txnId, waitId));
    if (entry != null) {
      removeWaiters(entry);
    }
    return entry != null;
  }

  /** Returns the intents of one wait that still conflict with a hold. */
  public List<Waiter> listIntents(TxnId txnId, int waitId) {
    Entry entry = entries.isEmpty() ? null : entries.get(new WaitKey(txnId, waitId));
    return entry == null
        ? List.of()
        : entry.waitersByLock().values().stream().filter(Waiter::conflictsWithHolders).toList();
  }

  /** Returns a view of the locks that have intents. */
  public Collection<Lock> getLocks() {
    return Collections.unmodifiableCollection(locks);
  }

  void removeExpiredIntents() {
    if (!expiryInterval.tryStart(loop.getMonotonicMs(), entries.size())) {
      return;
    }
    for (Iterator<Entry> iterator = entries.values().iterator(); iterator.hasNext(); ) {
      Entry entry = iterator.next();
      if (entry.expiryMs() <= loop.getMonotonicMs()) {
        iterator.remove();
        removeWaiters(entry);
      }
    }
  }

  /** An add that only the outcomes of the pending adds can decide waits for their holders. */
  private LockMode computeMode(Lock lock, LockIntent intent) {
    // A request would first load an uncached counter, so a missing value shows no conflict.
    return intent.mode() == LockMode.ADD && scheduler.hasCounter(lock)
        ? Objects.requireNonNullElse(
            scheduler.applyEscrow(lock, LockMode.ADD, intent.delta(), intent.floor()), LockMode.ADD)
        : intent.mode();
  }

  private Waiter addWaiter(
      LockOwner owner, Lock lock, int waitId, LockMode mode, boolean isUpgrade) {
    Waiter waiter =
        new Waiter(owner, lock, waitId, ++scheduler.lastSerial, loop.getMonotonicMs(), mode);
    waiter.tier = isUpgrade ? QueueTier.UPGRADE : QueueTier.NORMAL;
    lock.ensureVertex(waiter.serial);
    if (lock.intents == null) {
      lock.intents = new LinkedHashSet<>();
      locks.add(lock);
    }
    lock.intents.add(waiter);
    return waiter;
  }

  private void removeWaiters(Entry entry) {
    entry
        .waitersByLock()
        .forEach(
            (lock, waiter) -> {
              Set<Waiter> intents = Objects.requireNonNull(lock.intents);
              intents.remove(waiter);
              if (intents.isEmpty()) {
                lock.intents = null;
                locks.remove(lock);
              }
            });
  }
}
