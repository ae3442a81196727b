package io.probekv.core.lock;

import static io.probekv.core.collection.RecordPool.NONE;
import static io.probekv.core.lock.LockSlots.ADD_COUNT;
import static io.probekv.core.lock.LockSlots.FIRST_HOLD;
import static io.probekv.core.lock.LockSlots.HOLDER_HASH;
import static io.probekv.core.lock.LockSlots.HOLD_COUNT;
import static io.probekv.core.lock.LockSlots.LAST_HOLD;
import static io.probekv.core.lock.LockSlots.SHARED_COUNT;

import io.probekv.core.collection.IdTable;
import io.probekv.core.collection.RecordPool;
import io.probekv.protocol.LockMode;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;

/**
 * One flat record for each grant of a lock to an owner, and the rule for which grants can coexist.
 * A lock's holds are linked in grant order, and an owner's newest first. The mode of a hold can
 * only rise, to {@code EXCLUSIVE}.
 */
@SuppressWarnings("EnumOrdinal") // A mode is stored only in memory.
final class HoldSlots {
  private static final int LOCK_ID = 0;
  private static final int OWNER_ID = 4;
  private static final int PREVIOUS = 8;
  private static final int NEXT = 12;
  private static final int NEXT_OF_OWNER = 16;
  private static final int MODE = 20;
  private static final int SERIAL = 24;
  // The pending add; meaningful only in ADD mode.
  private static final int DELTA = 32;
  private static final int FLOOR = 40;
  private static final int MARK = 48;
  private static final int RECORD_BYTES = 56;

  /** A longer search for an owner's hold builds an index. */
  private static final int MAX_SEARCH_LENGTH = 16;

  private static final LockMode[] MODES = LockMode.values();

  final Escrow escrow;
  private final RecordPool locks;
  private final RecordPool records = new RecordPool(RECORD_BYTES);
  private final IdTable<LockOwner> owners = new IdTable<>();

  /** By lock id, for locks that many owners with many holds share: the hold ids by owner id. */
  private final Int2ObjectMap<Int2IntMap> indexes = new Int2ObjectOpenHashMap<>(0);

  HoldSlots(RecordPool locks) {
    this.locks = locks;
    this.escrow = new Escrow(locks, this);
  }

  int getHoldCount(int lockId) {
    return locks.getInt(lockId, HOLD_COUNT);
  }

  int getFirstHold(int lockId) {
    return locks.getInt(lockId, FIRST_HOLD);
  }

  boolean hasReaders(int lockId) {
    return locks.getInt(lockId, SHARED_COUNT) > 0;
  }

  /** Returns a sum that is equal for locks that have the same holders at the same moment. */
  long getHolderHash(int lockId) {
    return locks.getLong(lockId, HOLDER_HASH);
  }

  /** Returns whether {@code mode} is compatible with every hold other than {@code ownHoldId}. */
  boolean isCompatible(int lockId, LockMode mode, int ownHoldId) {
    int compatibleCount;
    if (mode == LockMode.EXCLUSIVE) {
      compatibleCount = ownHoldId == NONE ? 0 : 1;
    } else {
      compatibleCount = locks.getInt(lockId, getCountField(mode));
    }
    return compatibleCount == getHoldCount(lockId);
  }

  /** A second add is not covered by an ADD hold, because escrow has checked only the first. */
  boolean coversMode(int holdId, LockMode requested) {
    LockMode mode = getMode(holdId);
    return mode == LockMode.EXCLUSIVE || (mode == LockMode.SHARED && requested == LockMode.SHARED);
  }

  /** Returns the hold of {@code owner}, or {@code NONE}. It searches the shorter of both lists. */
  int findHold(int lockId, LockOwner owner) {
    int lockHoldCount = getHoldCount(lockId);
    if (Math.min(lockHoldCount, owner.holdCount) > MAX_SEARCH_LENGTH) {
      return indexes.computeIfAbsent(lockId, this::buildIndex).get(owner.id);
    }
    int holdId;
    if (lockHoldCount <= owner.holdCount) {
      holdId = getFirstHold(lockId);
      while (holdId != NONE && records.getInt(holdId, OWNER_ID) != owner.id) {
        holdId = getNext(holdId);
      }
    } else {
      holdId = owner.firstHoldId;
      while (holdId != NONE && getLockId(holdId) != lockId) {
        holdId = getNextOfOwner(holdId);
      }
    }
    return holdId;
  }

  void addHold(int lockId, LockOwner owner, long serial, LockMode mode, long delta, long floor) {
    if (owner.holdCount++ == 0) {
      owner.id = owners.addObject(owner);
    }
    int holdId = records.allocateRecord();
    int lastHoldId = locks.getInt(lockId, LAST_HOLD);
    records.setInt(holdId, LOCK_ID, lockId);
    records.setInt(holdId, OWNER_ID, owner.id);
    records.setInt(holdId, NEXT_OF_OWNER, owner.firstHoldId);
    records.setInt(holdId, MODE, mode.ordinal());
    records.setLong(holdId, SERIAL, serial);
    records.setLong(holdId, DELTA, mode == LockMode.ADD ? delta : 0);
    records.setLong(holdId, FLOOR, floor);
    records.setLong(holdId, MARK, 0);
    owner.firstHoldId = holdId;
    linkHolds(lockId, lastHoldId, holdId);
    linkHolds(lockId, holdId, NONE);
    countHolder(lockId, owner, 1);
    countMode(lockId, holdId, 1);
    if (!indexes.isEmpty() && indexes.containsKey(lockId)) {
      indexes.get(lockId).put(owner.id, holdId);
    }
  }

  void upgradeHold(int holdId) {
    countMode(getLockId(holdId), holdId, -1);
    records.setInt(holdId, MODE, LockMode.EXCLUSIVE.ordinal());
  }

  /** Its cost is the number of later holds of {@code owner}. */
  void removeHold(int holdId, LockOwner owner) {
    int lockId = getLockId(holdId);
    linkHolds(lockId, records.getInt(holdId, PREVIOUS), getNext(holdId));
    countHolder(lockId, owner, -1);
    countMode(lockId, holdId, -1);
    if (!indexes.isEmpty() && indexes.containsKey(lockId)) {
      indexes.get(lockId).remove(owner.id);
      if (getHoldCount(lockId) == 0) {
        indexes.remove(lockId);
      }
    }
    unlinkFromOwner(holdId, owner);
    records.freeRecord(holdId);
    if (--owner.holdCount == 0) {
      owners.removeObject(owner.id);
      owner.id = NONE;
    }
  }

  int getLockId(int holdId) {
    return records.getInt(holdId, LOCK_ID);
  }

  LockOwner getOwner(int holdId) {
    return owners.getObject(records.getInt(holdId, OWNER_ID));
  }

  int getNext(int holdId) {
    return records.getInt(holdId, NEXT);
  }

  int getNextOfOwner(int holdId) {
    return records.getInt(holdId, NEXT_OF_OWNER);
  }

  LockMode getMode(int holdId) {
    return MODES[records.getInt(holdId, MODE)];
  }

  long getSerial(int holdId) {
    return records.getLong(holdId, SERIAL);
  }

  long getDelta(int holdId) {
    return records.getLong(holdId, DELTA);
  }

  long getFloor(int holdId) {
    return records.getLong(holdId, FLOOR);
  }

  long getMark(int holdId) {
    return records.getLong(holdId, MARK);
  }

  void setMark(int holdId, long mark) {
    records.setLong(holdId, MARK, mark);
  }

  Hold copyHold(int holdId) {
    return new Hold(getOwner(holdId), getSerial(holdId), getMode(holdId), getDelta(holdId));
  }

  void trimMemory() {
    records.trimPages();
  }

  /** Makes {@code nextId} follow {@code previousId}. {@code NONE} stands for the list's ends. */
  private void linkHolds(int lockId, int previousId, int nextId) {
    if (previousId == NONE) {
      locks.setInt(lockId, FIRST_HOLD, nextId);
    } else {
      records.setInt(previousId, NEXT, nextId);
    }
    if (nextId == NONE) {
      locks.setInt(lockId, LAST_HOLD, previousId);
    } else {
      records.setInt(nextId, PREVIOUS, previousId);
    }
  }

  private void unlinkFromOwner(int holdId, LockOwner owner) {
    if (owner.firstHoldId == holdId) {
      owner.firstHoldId = getNextOfOwner(holdId);
      return;
    }
    int previousId = owner.firstHoldId;
    while (getNextOfOwner(previousId) != holdId) {
      previousId = getNextOfOwner(previousId);
    }
    records.setInt(previousId, NEXT_OF_OWNER, getNextOfOwner(holdId));
  }

  /** {@code sign} is 1 for a hold that begins, and -1 for one that ends. */
  private void countHolder(int lockId, LockOwner owner, int sign) {
    locks.addInt(lockId, HOLD_COUNT, sign);
    locks.addLong(lockId, HOLDER_HASH, sign * HashCommon.murmurHash3((long) owner.id));
  }

  private void countMode(int lockId, int holdId, int sign) {
    LockMode mode = getMode(holdId);
    if (mode != LockMode.EXCLUSIVE) {
      locks.addInt(lockId, getCountField(mode), sign);
    }
    if (mode == LockMode.ADD) {
      escrow.countAdd(lockId, getDelta(holdId), getFloor(holdId), sign);
    }
  }

  private static int getCountField(LockMode mode) {
    return mode == LockMode.SHARED ? SHARED_COUNT : ADD_COUNT;
  }

  private Int2IntMap buildIndex(int lockId) {
    Int2IntMap index = new Int2IntOpenHashMap();
    for (int holdId = getFirstHold(lockId); holdId != NONE; holdId = getNext(holdId)) {
      index.put(records.getInt(holdId, OWNER_ID), holdId);
    }
    return index;
  }
}
