package io.probekv.protocol.peer;

import io.probekv.protocol.Key;
import io.probekv.protocol.Write;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * How a client's writes differ from the physical writes of a prepare, for the change feed. An add
 * that only went to a stripe needs no entry.
 *
 * @param hiddenKeys the base keys whose physical writes, to any stripe, are not the client's
 * @param addedWrites the client's writes that no visible physical write represents
 */
public record LogicalWrites(List<Key> hiddenKeys, List<Write> addedWrites) {
  /** The physical writes are the client's. */
  public static final LogicalWrites UNCHANGED = new LogicalWrites(List.of(), List.of());

  /** Up to this many writes, comparing all pairs is cheaper than building a map. */
  private static final int MAX_LINEAR_SEARCH = 8;

  /**
   * Compares a whole transaction's writes. The store's own transactions have no {@code
   * clientWrites}.
   */
  public static LogicalWrites compareWrites(List<Write> clientWrites, List<Write> physicalWrites) {
    if (matchesWrites(clientWrites, physicalWrites)) {
      return UNCHANGED;
    }
    Map<Key, List<Write>> unmatchedWrites = new LinkedHashMap<>();
    for (Write write : physicalWrites) {
      unmatchedWrites
          .computeIfAbsent(write.key().getBaseKey(), unused -> new ArrayList<>(1))
          .add(write);
    }
    List<Write> addedWrites = new ArrayList<>();
    for (Write write : clientWrites) {
      if (matchesWrites(List.of(write), unmatchedWrites.getOrDefault(write.key(), List.of()))) {
        unmatchedWrites.remove(write.key());
      } else {
        addedWrites.add(write);
      }
    }
    return new LogicalWrites(List.copyOf(unmatchedWrites.keySet()), addedWrites);
  }

  public boolean isUnchanged() {
    return hiddenKeys.isEmpty() && addedWrites.isEmpty();
  }

  /** Returns the form for one participant. Exactly one must record each added write. */
  public LogicalWrites filterAddedWrites(Predicate<Write> isRecorded) {
    return new LogicalWrites(hiddenKeys, addedWrites.stream().filter(isRecorded).toList());
  }

  /** Returns the client's writes of one participant, without floors. */
  public List<Write> translateWrites(List<Write> physicalWrites) {
    Set<Key> hidden = hiddenKeys.isEmpty() ? Set.of() : new HashSet<>(hiddenKeys);
    List<Write> writes = new ArrayList<>(physicalWrites.size() + addedWrites.size());
    for (Write write : physicalWrites) {
      if (hidden.isEmpty() || !hidden.contains(write.key().getBaseKey())) {
        writes.add(write);
      }
    }
    writes.addAll(addedWrites);
    writes.replaceAll(
        write ->
            write instanceof Write.Add add
                ? new Write.Add(add.key().getBaseKey(), add.delta(), Write.NO_FLOOR)
                : write);
    return writes;
  }

  /** Returns whether the lists, whose keys are distinct, differ only in order and in stripes. */
  private static boolean matchesWrites(List<Write> clientWrites, List<Write> physicalWrites) {
    if (clientWrites.size() != physicalWrites.size()) {
      return false;
    }
    for (int i = 0; i < clientWrites.size(); i++) {
      Write write = clientWrites.get(i);
      if (!matchesWrite(write, physicalWrites.get(i))
          && (clientWrites.size() > MAX_LINEAR_SEARCH || !containsMatch(write, physicalWrites))) {
        return false;
      }
    }
    return true;
  }

  private static boolean containsMatch(Write write, List<Write> physicalWrites) {
    for (int i = 0; i < physicalWrites.size(); i++) {
      if (matchesWrite(write, physicalWrites.get(i))) {
        return true;
      }
    }
    return false;
  }

  @SuppressWarnings("ReferenceEquality") // A write that was not replaced is the same object.
  private static boolean matchesWrite(Write write, Write physicalWrite) {
    return write == physicalWrite
        || (write instanceof Write.Add add
            && physicalWrite instanceof Write.Add routed
            && add.delta() == routed.delta()
            && Arrays.equals(add.key().getBytes(), routed.key().getBytes()));
  }
}
