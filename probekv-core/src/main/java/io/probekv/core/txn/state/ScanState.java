package io.probekv.core.txn.state;

import io.probekv.core.runtime.Loop;
import io.probekv.protocol.Key;
import io.probekv.protocol.TxnId;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.TxnReply;
import io.probekv.protocol.peer.ShardMessage;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The pins, the lease and the striped counters of the scans at one {@link Snapshot}. */
public final class ScanState {
  /**
   * The slots from {@code firstSlot} up to {@code endSlot}, which the call {@code waitId} pinned on
   * {@code serverId}.
   */
  public record Pin(int shardId, int serverId, int waitId, int firstSlot, int endSlot) {}

  private final List<Pin> pins = new ArrayList<>(0);
  private final List<Pin> discardedPins = new ArrayList<>(0);

  /** The pins that {@link #findPin} can return. Their end slots never decrease. */
  private final NavigableMap<Integer, Pin> widestPinsByFirstSlot = new TreeMap<>();

  /** The pinned striped counters whose stripes have not been read. */
  private final Set<Key> unreadCounters = new LinkedHashSet<>();

  /** The values of the other pinned striped counters, or null for a missing key. */
  private final Map<Key, byte @Nullable []> counterValues = new HashMap<>();

  private @Nullable SnapshotLease lease;

  /** Returns null unless shards retain this snapshot. */
  public @Nullable SnapshotLease getLease() {
    return lease;
  }

  public void setLease(SnapshotLease newLease) {
    lease = newLease;
  }

  public void addUnreadCounter(Key key) {
    unreadCounters.add(key);
  }

  public List<Key> listUnreadCounters(Predicate<Key> filter) {
    return unreadCounters.stream().filter(filter).toList();
  }

  public Map<Key, byte @Nullable []> getCounterValues() {
    return counterValues;
  }

  public void addPin(Pin pin) {
    pins.add(pin);
    Pin existing = findPin(pin.firstSlot());
    if (existing == null || existing.endSlot() < pin.endSlot()) {
      widestPinsByFirstSlot
          .subMap(pin.firstSlot(), pin.endSlot())
          .values()
          .removeIf(narrower -> narrower.endSlot() < pin.endSlot());
      widestPinsByFirstSlot.put(pin.firstSlot(), pin);
    }
  }

  /** Stops using the pins of a timestamp that turned out too early. */
  public void discardPins() {
    discardedPins.addAll(pins);
    pins.clear();
    widestPinsByFirstSlot.clear();
  }

  /**
   * Returns a pin for every slot, by the first slot that it serves, or none if a slot has no pin.
   */
  public NavigableMap<Integer, Pin> mapAllSlots() {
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
  public void recordCounters(List<Key> counters, TxnReply.Values values) {
    for (int i = 0; i < counters.size(); i++) {
      counterValues.put(counters.get(i), values.values().get(i));
      unreadCounters.remove(counters.get(i));
    }
  }

  /** Returns the widest pin that has {@code slot}, or null. */
  public @Nullable Pin findPin(int slot) {
    Map.Entry<Integer, Pin> entry = widestPinsByFirstSlot.floorEntry(slot);
    return entry != null && slot < entry.getValue().endSlot() ? entry.getValue() : null;
  }

  /** Discards all that depends on the snapshot's timestamp. */
  void reset() {
    discardPins();
    unreadCounters.clear();
    counterValues.clear();
    if (lease != null) {
      lease.cancelLease();
      lease = null;
    }
  }

  /**
   * Releases the pins and the lease of the transaction {@code txnId}, which has ended with {@code
   * finalReply}.
   */
  void release(Loop loop, TxnId txnId, Reply finalReply, boolean isSessionClosed) {
    for (int i = 0; i < pins.size() + discardedPins.size(); i++) {
      Pin pin = i < pins.size() ? pins.get(i) : discardedPins.get(i - pins.size());
      loop.send(pin.serverId(), new ShardMessage.ReleaseLocks(pin.shardId(), txnId));
    }
    if (lease != null) {
      lease.onTransactionEnded(finalReply, isSessionClosed);
    }
  }
}
