package io.probekv.client;

import io.probekv.protocol.Key;
import io.probekv.protocol.WriteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a call's upgrade deadlocks from forming again. Two transactions that read a key and then
 * write it deadlock, so a key that is expected to be upgraded is locked exclusively before it is
 * read. Such keys are locked in key order, since parallel requests would deadlock in turn.
 */
final class LockPlanner {
  /** Bounds the round trips. Beyond this many keys, each step locks several. */
  private static final int MAX_STEPS = 8;

  /** Bounds the keys that are locked before the function asks for them. */
  private static final int MAX_ANTICIPATED_KEYS = 64;

  /** What the call has learned and its current attempt has done. */
  private static final class Reads {
    /** The keys that earlier attempts upgraded or locked in place of an upgrade. */
    final Set<Key> learnedKeys = new HashSet<>();

    final Set<Key> sharedKeys = new HashSet<>();
    final Set<Key> exclusiveKeys = new HashSet<>();
  }

  private final UpgradeStatistics statistics;
  private final String label;

  /** Null until the first shared read, so that most payments do not allocate it. */
  private @Nullable Reads reads;

  LockPlanner(UpgradeStatistics statistics, String label) {
    this.statistics = statistics;
    this.label = label;
  }

  void recordExclusiveRead(List<Key> keys) {
    if (reads != null) {
      reads.exclusiveKeys.addAll(keys);
    }
  }

  /** Returns the groups of keys to lock exclusively, one after another, before a shared read. */
  List<List<Key>> planSharedRead(List<Key> keys) {
    if (reads == null) {
      reads = new Reads();
    }
    reads.sharedKeys.addAll(keys);
    SortedSet<Key> planned = new TreeSet<>();
    for (Key key : keys) {
      if (reads.learnedKeys.contains(key) || statistics.isContended(label, key)) {
        planned.add(key);
      }
    }
    if (planned.isEmpty()) {
      return List.of();
    }
    if (reads.learnedKeys.size() <= MAX_ANTICIPATED_KEYS) {
      planned.addAll(reads.learnedKeys);
    }
    planned.removeIf(reads.exclusiveKeys::contains);
    reads.exclusiveKeys.addAll(planned);
    return splitIntoSteps(List.copyOf(planned));
  }

  boolean isLockedExclusively(List<Key> keys) {
    return reads != null && reads.exclusiveKeys.containsAll(keys);
  }

  /** Records that an attempt with {@code writes} has failed, and prepares for the next. */
  void recordAbort(WriteBuffer writes) {
    if (reads == null) {
      return;
    }
    for (Key key : reads.sharedKeys) {
      if (writes.hasWrite(key)) {
        statistics.recordAbortedUpgrade(label, key);
      }
      if (writes.hasWrite(key) || reads.exclusiveKeys.contains(key)) {
        reads.learnedKeys.add(key);
      }
    }
    reads.sharedKeys.clear();
    reads.exclusiveKeys.clear();
  }

  void recordCommit(WriteBuffer writes) {
    if (reads != null) {
      for (Key key : reads.sharedKeys) {
        statistics.recordCommit(label, key, writes.hasWrite(key));
      }
    }
  }

  private static List<List<Key>> splitIntoSteps(List<Key> keys) {
    int stepSize = (keys.size() + MAX_STEPS - 1) / MAX_STEPS;
    List<List<Key>> steps = new ArrayList<>();
    for (int start = 0; start < keys.size(); start += stepSize) {
      steps.add(keys.subList(start, Math.min(keys.size(), start + stepSize)));
    }
    return steps;
  }
}
