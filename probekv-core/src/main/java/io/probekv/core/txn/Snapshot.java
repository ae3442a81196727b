package io.probekv.core.txn;

import io.probekv.protocol.Key;
import io.probekv.protocol.client.TxnReply;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The timestamp of a read-only transaction, which its first read chooses, and the pins of its
 * scans.
 */
final class Snapshot {
  /**
   * The slots from {@code firstSlot} up to {@code endSlot}, which the call {@code waitId} pinned on
   * {@code serverId}.
   */
  record Pin(int shardId, int serverId, int waitId, int firstSlot, int endSlot) {}

  private final List<Operation> waitingOperations = new ArrayList<>(0);
  private final List<Pin> pins = new ArrayList<>(0);
  private final List<Pin> discardedPins = new ArrayList<>(0);

  /** The pinned striped counters whose stripes have not been read. */
  final Set<Key> unreadCounters = new LinkedHashSet<>();

  /** The values of the other pinned striped counters, or null for a missing key. */
  final Map<Key, byte @Nullable []> counterValues = new HashMap<>();

  /** Null unless shards retain this snapshot. */
  @Nullable SnapshotLease lease;

  private long timestamp;
  private boolean choosing;

  boolean hasTimestamp() {
    return timestamp != 0;
  }

  long getTimestamp() {
    return timestamp;
  }

  /**
   * Returns whether {@code operation} is to choose the timestamp. If not, it runs again once
   * another has.
   */
  boolean claimChoice(Operation operation) {
    if (choosing) {
      waitingOperations.add(operation);
      return false;
    }
    choosing = true;
    return true;
  }

  void setTimestamp(long chosenTimestamp) {
    timestamp = chosenTimestamp;
    waitingOperations.forEach(Operation::run);
    waitingOperations.clear();
  }

  void addPin(Pin pin) {
    pins.add(pin);
  }

  /** Stops using the pins of a timestamp that turned out too early. */
  void discardPins() {
    discardedPins.addAll(pins);
    pins.clear();
  }

  /** Visits the pins that must be released. */
  void forEachPin(Consumer<Pin> action) {
    pins.forEach(action);
    discardedPins.forEach(action);
  }

  /**
   * Returns a pin for every slot, by the first slot that it serves, or none if a slot has no pin.
   */
  NavigableMap<Integer, Pin> mapAllSlots() {
    NavigableMap<Integer, Pin> pinsByFirstSlot = new TreeMap<>();
    for (int slot = 0; slot < Key.SLOT_COUNT; ) {
      Pin pin = findPin(slot);
      if (pin == null) {
        return Collections.emptyNavigableMap();
      }
      pinsByFirstSlot.put(slot, pin);
      slot = pin.endSlot();
    }
    return pinsByFirstSlot;
  }

  /** Records the {@code values} of the pinned striped {@code counters}. */
  void recordCounters(List<Key> counters, TxnReply.Values values) {
    for (int i = 0; i < counters.size(); i++) {
      counterValues.put(counters.get(i), values.values().get(i));
      unreadCounters.remove(counters.get(i));
    }
  }

  /** Returns the widest pin that has {@code slot}, or null. */
  @Nullable Pin findPin(int slot) {
    return pins.stream()
        .filter(pin -> pin.firstSlot() <= slot && slot < pin.endSlot())
        .max(Comparator.comparingInt(Pin::endSlot))
        .orElse(null);
  }
}
