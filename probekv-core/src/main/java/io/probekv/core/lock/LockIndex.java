package io.probekv.core.lock;

import io.probekv.core.collection.HashIndex;
import io.probekv.core.collection.IdTable;
import io.probekv.protocol.KeyView;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The locks that are held or awaited, by key. A lookup reads only the locks whose keys have its
 * hash, because the others are rarely in the CPU's cache.
 */
final class LockIndex {
  private final HashIndex index = new HashIndex();
  private final IdTable<Lock> locks = new IdTable<>();

  @Nullable Lock findLock(KeyView key) {
    int hash = key.getKeyHash();
    for (int i = index.findFirst(hash); i >= 0; i = index.findNext(hash, i)) {
      Lock lock = locks.getObject(index.getId(i));
      byte[] bytes = lock.key.getBytes();
      if (key.hasKeyBytes(bytes, 0, bytes.length)) {
        return lock;
      }
    }
    return null;
  }

  /** The caller must give a new lock a hold or a waiter, or remove it. */
  Lock findOrAddLock(KeyView key) {
    Lock lock = findLock(key);
    if (lock == null) {
      lock = new Lock(key.toKey());
      lock.id = locks.addObject(lock);
      index.addEntry(lock.keyHash, lock.id);
    }
    return lock;
  }

  /** Removes {@code lock} if it has neither holds nor waiters. It then stays free for good. */
  void removeIfUnused(Lock lock) {
    if (!lock.isHeld() && lock.queue == null && lock.id != 0) {
      index.removeEntry(lock.keyHash, lock.id);
      locks.removeObject(lock.id);
      lock.id = 0;
    }
  }

  /** Loads the cell of {@code keyHash} into the CPU's cache, and returns a meaningless number. */
  int prefetchCell(int keyHash) {
    return index.peekId(keyHash);
  }

  Stream<Lock> streamLocks() {
    return locks.streamObjects();
  }

  /** Frees the memory that only a past burst has needed. */
  void trimMemory() {
    index.trimEntries();
    locks.trimObjects();
  }
}
