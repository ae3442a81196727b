package io.probekv.core.replication.state;

import io.probekv.protocol.peer.LogPosition;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/** The term of every known log index, stored as runs of equal terms. */
final class TermIndex {
  private final LongArrayList firstIndexes = new LongArrayList();
  private final LongArrayList terms = new LongArrayList();
  private long lastIndex;

  TermIndex(LogPosition base) {
    resetTo(base);
  }

  /** Forgets everything but {@code base}. */
  void resetTo(LogPosition base) {
    firstIndexes.clear();
    terms.clear();
    firstIndexes.add(base.index());
    terms.add(base.term());
    lastIndex = base.index();
  }

  long getFirstIndex() {
    return firstIndexes.getLong(0);
  }

  long getLastIndex() {
    return lastIndex;
  }

  void appendTerm(long term) {
    lastIndex++;
    if (term != terms.topLong()) {
      firstIndexes.add(lastIndex);
      terms.add(term);
    }
  }

  /** Forgets {@code index}, which must be after the first index, and all later ones. */
  void truncateFrom(long index) {
    while (firstIndexes.topLong() >= index) {
      firstIndexes.popLong();
      terms.popLong();
    }
    lastIndex = index - 1;
  }

  /** Forgets the runs that end before {@code index}. */
  void discardRunsBefore(long index) {
    while (firstIndexes.size() > 1 && firstIndexes.getLong(1) <= index) {
      firstIndexes.removeLong(0);
      terms.removeLong(0);
    }
  }

  /** Returns the term at {@code index}, or -1 if it is unknown. */
  long getTerm(long index) {
    for (int run = terms.size() - 1; run >= 0 && index <= lastIndex; run--) {
      if (firstIndexes.getLong(run) <= index) {
        return terms.getLong(run);
      }
    }
    return -1;
  }

  /**
   * Returns the last position whose index and term are both at most those of {@code limit}, or the
   * empty one.
   */
  LogPosition findLastPossibleMatch(LogPosition limit) {
    long index = Math.min(limit.index(), lastIndex);
    for (int run = terms.size() - 1; run >= 0; run--) {
      if (firstIndexes.getLong(run) <= index && terms.getLong(run) <= limit.term()) {
        return new LogPosition(terms.getLong(run), index);
      }
      index = Math.min(index, firstIndexes.getLong(run) - 1);
    }
    return LogPosition.EMPTY;
  }
}
