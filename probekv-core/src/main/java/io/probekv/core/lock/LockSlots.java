package io.probekv.core.lock;

import static io.probekv.core.collection.RecordPool.NONE;

import io.probekv.core.collection.HashIndex;
import io.probekv.core.collection.IdTable;
import io.probekv.core.collection.RecordPool;
import io.probekv.protocol.Key;
import io.probekv.protocol.KeyView;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One flat record for each key that is held or awaited, with the key in place. A slot is
 * <em>inflated</em> with a {@link Lock} object once something needs to refer to it, usually its
 * first waiter, and keeps the object until it is removed.
 */
final class LockSlots {
  // The fields that this class maintains.
  private static final int KEY_HASH = 0;
  private static final int KEY_LENGTH_AND_STRIPE = 4;
  private static final int OBJECT_ID = 8;

  // Those of HoldSlots. All are 0 without holds.
  static final int FIRST_HOLD = 12;
  static final int LAST_HOLD = 16;
  static final int HOLD_COUNT = 20;
  static final int SHARED_COUNT = 24;
  static final int ADD_COUNT = 28;
  static final int HOLDER_HASH = 32;

  // Those of Escrow.
  static final int DEBIT_SUM = 40;
  static final int CREDIT_SUM = 48;
  static final int MAX_LOWER_BOUND = 56;

  private static final int KEY = 64;

  /** The slot of a longer key is always inflated, and only its {@link Lock} has the key. */
  private static final int MAX_INLINE_KEY_BYTES = 64;

  private static final int STRIPE_BITS = Character.SIZE;

  final RecordPool records = new RecordPool(KEY + MAX_INLINE_KEY_BYTES);
  final HoldSlots holds = new HoldSlots(records);
  private final HashIndex index = new HashIndex();
  private final IdTable<Lock> objects = new IdTable<>();

  /** Returns the id of the slot of {@code key}, or {@code NONE}. */
  int findSlot(KeyView key) {
    int hash = key.getKeyHash();
    for (int i = index.findFirst(hash); i >= 0; i = index.findNext(hash, i)) {
      if (hasKey(index.getId(i), key)) {
        return index.getId(i);
      }
    }
    return NONE;
  }

  /** The caller must give a new slot a hold or a waiter, or remove it. */
  int findOrAddSlot(KeyView key) {
    int lockId = findSlot(key);
    return lockId != NONE ? lockId : addSlot(key);
  }

  /** Removes a slot that has no holds and no waiters. Its {@link Lock} stays free for good. */
  void removeSlot(int lockId) {
    Lock lock = findInflated(lockId);
    if (lock != null) {
      lock.id = NONE;
      objects.removeObject(records.getInt(lockId, OBJECT_ID));
      records.setInt(lockId, OBJECT_ID, 0);
    }
    index.removeEntry(records.getInt(lockId, KEY_HASH), lockId);
    records.freeRecord(lockId);
  }

  @Nullable Lock findInflated(int lockId) {
    return objects.findObject(records.getInt(lockId, OBJECT_ID));
  }

  /** Returns the slot's object if it has a wait queue. */
  @Nullable Lock findContended(int lockId) {
    Lock lock = findInflated(lockId);
    return lock == null || lock.queue == null ? null : lock;
  }

  Lock inflateSlot(int lockId) {
    Lock lock = findInflated(lockId);
    return lock != null ? lock : attachLock(lockId, copyInlineKey(lockId));
  }

  Key getKey(int lockId) {
    Lock lock = findInflated(lockId);
    return lock != null ? lock.key : copyInlineKey(lockId);
  }

  IntStream streamIds() {
    return records.streamIds();
  }

  /** Frees the memory that only a past burst has needed. */
  void trimMemory() {
    records.trimPages();
    index.trimEntries();
    holds.trimMemory();
  }

  private int addSlot(KeyView key) {
    int lockId = records.allocateRecord();
    int length = key.getKeyLength();
    int hash = key.getKeyHash();
    records.setInt(lockId, KEY_HASH, hash);
    int storedLength = Math.min(length, MAX_INLINE_KEY_BYTES + 1);
    records.setInt(
        lockId, KEY_LENGTH_AND_STRIPE, storedLength << STRIPE_BITS | key.getStripeIndex());
    index.addEntry(hash, lockId);
    if (length > MAX_INLINE_KEY_BYTES) {
      attachLock(lockId, key.toKey());
    } else {
      System.arraycopy(
          key.getKeyBuffer(),
          key.getKeyOffset(),
          records.getPage(lockId),
          records.getOffset(lockId) + KEY,
          length);
    }
    return lockId;
  }

  private Lock attachLock(int lockId, Key key) {
    Lock lock = new Lock(holds, lockId, key);
    records.setInt(lockId, OBJECT_ID, objects.addObject(lock));
    return lock;
  }

  /** The hashes must be equal. */
  private boolean hasKey(int lockId, KeyView key) {
    int length = getKeyLength(lockId);
    return length > MAX_INLINE_KEY_BYTES
        ? key.hasSameKey(getKey(lockId))
        : key.hasKeyBytes(records.getPage(lockId), records.getOffset(lockId) + KEY, length);
  }

  private int getKeyLength(int lockId) {
    return records.getInt(lockId, KEY_LENGTH_AND_STRIPE) >>> STRIPE_BITS;
  }

  private Key copyInlineKey(int lockId) {
    int offset = records.getOffset(lockId) + KEY;
    byte[] bytes =
        Arrays.copyOfRange(records.getPage(lockId), offset, offset + getKeyLength(lockId));
    return Key.wrap(bytes)
        .getStripe(records.getInt(lockId, KEY_LENGTH_AND_STRIPE) & Character.MAX_VALUE);
  }
}
