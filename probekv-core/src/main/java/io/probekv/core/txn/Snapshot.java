package io.probekv.core.txn;

import io.probekv.protocol.Key;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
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

  /** Returns the widest pin that has {@code slot}, or null. */
  @Nullable Pin findPin(int slot) {
    return pins.stream()
        .filter(pin -> pin.firstSlot() <= slot && slot < pin.endSlot())
        .max(Comparator.comparingInt(Pin::endSlot))
        .orElse(null);
  }
}
