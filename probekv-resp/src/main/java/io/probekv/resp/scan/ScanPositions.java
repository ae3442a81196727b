package io.probekv.resp.scan;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The positions behind the cursors of plain {@code SCAN} calls that ended within a slot. A scan
 * keeps its two latest, and a connection that fills its share loses only its own. Thread-safe.
 */
final class ScanPositions {
  private static final int CONNECTION_SHARE_COUNT = 4;
  private static final int ENTRY_OVERHEAD_BYTES = 320;

  private static final class Owner {
    final String address;
    final Set<Long> cursors = new LinkedHashSet<>(2);
    long sizeBytes;

    Owner(String address) {
      this.address = address;
    }
  }

  private static final class Entry {
    final byte[] position;
    final Owner owner;
    final long previousCursor;

    Entry(byte[] position, Owner owner, long previousCursor) {
      this.position = position;
      this.owner = owner;
      this.previousCursor = previousCursor;
    }
  }

  private final long maxBytes;
  private final Map<Long, Entry> entriesByCursor = new LinkedHashMap<>();
  private final Map<String, Owner> ownersByAddress = new HashMap<>();
  private long sizeBytes;

  ScanPositions(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  synchronized byte @Nullable [] findPosition(long cursor) {
    Entry entry = entriesByCursor.get(cursor);
    return entry == null ? null : entry.position;
  }

  /**
   * Stores {@code position} for the connection at {@code address}, unless {@code cursor} is in use.
   * {@code previousCursor} stays, because a client may send its call again.
   */
  synchronized boolean tryAddPosition(
      long cursor, byte[] position, long previousCursor, String address) {
    if (entriesByCursor.containsKey(cursor)) {
      return false;
    }
    Entry previous = entriesByCursor.get(previousCursor);
    if (previous != null) {
      removeEntry(previous.previousCursor);
    }
    Owner owner = ownersByAddress.computeIfAbsent(address, Owner::new);
    entriesByCursor.put(cursor, new Entry(position, owner, previousCursor));
    owner.cursors.add(cursor);
    addBytes(owner, ENTRY_OVERHEAD_BYTES + position.length);
    while (owner.sizeBytes > maxBytes / CONNECTION_SHARE_COUNT) {
      removeEntry(owner.cursors.iterator().next());
    }
    while (sizeBytes > maxBytes) {
      removeEntry(entriesByCursor.keySet().iterator().next());
    }
    return true;
  }

  private void removeEntry(long cursor) {
    Entry entry = entriesByCursor.remove(cursor);
    if (entry != null) {
      entry.owner.cursors.remove(cursor);
      addBytes(entry.owner, -ENTRY_OVERHEAD_BYTES - entry.position.length);
      if (entry.owner.cursors.isEmpty()) {
        ownersByAddress.remove(entry.owner.address);
      }
    }
  }

  private void addBytes(Owner owner, long delta) {
    owner.sizeBytes += delta;
    sizeBytes += delta;
  }
}
