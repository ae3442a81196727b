package io.probekv.core.lock;

import org.jspecify.annotations.Nullable;

/**
 * Loads the holds and locks of one batch of owners into the CPU's cache. It has no other effect.
 */
public final class HoldPrefetcher {
  /** The newest holds of an owner that are loaded. */
  private static final int MAX_HOLD_COUNT = 8;

  private final LockTable<?>[] tables;
  private final Hold[] holds;
  private int ownerCount;

  public HoldPrefetcher(int maxOwnerCount) {
    tables = new LockTable<?>[maxOwnerCount];
    holds = new Hold[maxOwnerCount];
  }

  public void addOwner(LockTable<?> table, LockOwner owner) {
    addHold(table, owner.firstHold);
  }

  /**
   * Loads what a release needs, or a lookup if {@code loadsKeys}. Returns a meaningless sum. Each
   * round advances every owner by one hold.
   */
  public int prefetchHolds(boolean loadsKeys) {
    int sum = 0;
    for (int round = 0; round < MAX_HOLD_COUNT && ownerCount > 0; round++) {
      for (int i = 0; i < ownerCount; i++) {
        Lock lock = holds[i].lock;
        sum +=
            (int) holds[i].serial
                + lock.getHoldCount()
                + (loadsKeys ? lock.key.getKeyLength() : tables[i].prefetchKey(lock.keyHash));
      }
      int count = ownerCount;
      ownerCount = 0;
      for (int i = 0; i < count; i++) {
        addHold(tables[i], holds[i].nextOfOwner);
      }
    }
    return sum;
  }

  private void addHold(LockTable<?> table, @Nullable Hold hold) {
    if (hold != null) {
      tables[ownerCount] = table;
      holds[ownerCount++] = hold;
    }
  }
}
