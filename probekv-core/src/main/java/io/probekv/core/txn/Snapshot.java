package io.probekv.core.txn;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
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

  List<Pin> getPins() {
    return pins;
  }

  /** Returns the widest pin that has {@code slot}, or null. */
  @Nullable Pin findPin(int slot) {
    return pins.stream()
        .filter(pin -> pin.firstSlot() <= slot && slot < pin.endSlot())
        .max(Comparator.comparingInt(Pin::endSlot))
        .orElse(null);
  }
}
