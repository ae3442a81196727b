package io.probekv.core.txn.commit;

import io.probekv.protocol.Condition;
import io.probekv.protocol.Key;
import io.probekv.protocol.Write;
import io.probekv.protocol.WriteBuffer;
import io.probekv.protocol.WriteCursor;
import io.probekv.protocol.WriteList;
import io.probekv.protocol.client.TxnReply;
import io.probekv.protocol.client.TxnRequest;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Handles several adds to one key near the limits of int64. See journal/bugs/merged-adds.md. */
public final class AddRanges {
  /** Added to a striped counter, or to any value that is not {@link Write.Add#isLarge}, it fits. */
  private static final long MAX_SMALL_PARTIAL_SUM = 1L << 59;

  private AddRanges() {}

  /** Returns the keys that have several {@code writes} because their deltas have no int64 sum. */
  public static Set<Key> findUnmergedKeys(WriteList writes, WriteCursor cursor) {
    if (!writes.mayRepeatKey()) {
      return Set.of();
    }
    Set<Key> candidates = new HashSet<>();
    for (cursor.reset(writes); cursor.next(); ) {
      if (cursor.isAdd() && Write.Add.isLarge(cursor.getDelta())) {
        candidates.add(cursor.toKey());
      }
    }
    if (candidates.isEmpty()) {
      return candidates;
    }
    Set<Key> seenKeys = new HashSet<>();
    Set<Key> repeatedKeys = new HashSet<>();
    for (Write write : writes) {
      if (candidates.contains(write.key()) && !seenKeys.add(write.key())) {
        repeatedKeys.add(write.key());
      }
    }
    return repeatedKeys;
  }

  /**
   * Returns {@code commit} with one write for each of {@code keys}, which have the {@code stored}
   * values.
   *
   * @throws io.probekv.protocol.RequestException if an add fails
   */
  static TxnRequest.Commit mergeWrites(
      TxnRequest.Commit commit, List<Key> keys, TxnReply.Values stored) {
    WriteBuffer buffer = new WriteBuffer();
    for (int i = 0; i < keys.size(); i++) {
      byte[] value = stored.values().get(i);
      buffer.append(
          value == null
              ? new Write.Delete(keys.get(i))
              : new Write.Put(keys.get(i), value, stored.getTtlMs(i)));
    }
    commit.writes().forEach(buffer::append);
    return new TxnRequest.Commit(commit.handle(), null, buffer.getWrites(), commit.conditions());
  }

  /**
   * Returns the conditions of {@code commit}, except the range checks that only a large value can
   * fail. A condition would make the add's lock exclusive.
   */
  static List<Condition> omitSmallRangeChecks(TxnRequest.Commit commit) {
    boolean hasSmallRangeCheck = false;
    for (int i = 0; i < commit.conditions().size(); i++) {
      hasSmallRangeCheck |= isSmallRangeCheck(commit.conditions().get(i));
    }
    if (!hasSmallRangeCheck) {
      return commit.conditions();
    }
    Set<Key> addedKeys =
        commit.writes().stream()
            .filter(Write.Add.class::isInstance)
            .map(Write::key)
            .collect(Collectors.toSet());
    return commit.conditions().stream()
        .filter(condition -> !(isSmallRangeCheck(condition) && addedKeys.contains(condition.key())))
        .toList();
  }

  private static boolean isSmallRangeCheck(Condition condition) {
    return condition instanceof Condition.Addable check
        && check.add().floor() <= Long.MIN_VALUE + 2 * MAX_SMALL_PARTIAL_SUM
        && check.add().delta() >= -MAX_SMALL_PARTIAL_SUM
        && check.add().delta() <= MAX_SMALL_PARTIAL_SUM;
  }
}
