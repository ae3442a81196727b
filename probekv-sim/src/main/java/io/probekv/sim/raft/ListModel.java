package io.probekv.sim.raft;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The one true history: for each slot, the values that any replica has ever applied, in order. */
final class ListModel {
  static final int SLOT_COUNT = 8;
  private final List<LongArrayList> lists = new ArrayList<>();
  private final Set<Long> committedValues = new HashSet<>();

  ListModel() {
    for (int slot = 0; slot < SLOT_COUNT; slot++) {
      lists.add(new LongArrayList());
    }
  }

  int getLength(int slot) {
    return lists.get(slot).size();
  }

  boolean isCommitted(long value) {
    return committedValues.contains(value);
  }

  int getCommitCount() {
    return committedValues.size();
  }

  /** Forgets the values of {@code slot} after the first {@code length}, whose loss was accepted. */
  void truncateSlot(int slot, int length) {
    lists.get(slot).size(length);
  }

  /** Records an applied or stored value, and fails if any replica had another one there. */
  void checkValue(int slot, int offset, long value) {
    LongArrayList list = lists.get(slot);
    if (offset == list.size() && committedValues.add(value)) {
      list.add(value);
    }
    if (offset >= list.size() || list.getLong(offset) != value) {
      throw new AssertionError(
          "state machine safety: value "
              + value
              + " at offset "
              + offset
              + " of slot "
              + slot
              + " contradicts another replica");
    }
  }
}
