package io.probekv.server.resp;

import io.probekv.core.storage.StoreKeys;
import io.probekv.protocol.Key;
import io.probekv.protocol.Limits;
import io.probekv.protocol.ScanEntry;
import io.probekv.protocol.client.TxnOptions;
import io.probekv.protocol.client.TxnReply;
import io.probekv.protocol.client.TxnRequest;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One call of the plain {@code SCAN}.
 *
 * <p>Stock clients parse the cursor as an integer, which cannot hold a key. So a cursor is a slot,
 * and a page ends between slots if it can. If one slot fills the page, the cursor also has the id
 * of a position that this process remembers. A server that does not know the id reads the slot from
 * its start in the largest page: Redis's guarantee allows repeats, but no omission.
 */
final class KeyScan {
  private static final int DEFAULT_COUNT = 10;

  /** With a slot's 16 bits, a cursor is exact as a JavaScript number. */
  private static final int POSITION_ID_BITS = 37;

  /** Bounds the cost of a match. */
  private static final int MAX_PATTERN_BYTES_AFTER_PREFIX = 128;

  private static final int MAX_POSITIONS = 1024;

  /** Shared by all loops, because a pool's connections are on any of them. */
  private static final Long2ObjectLinkedOpenHashMap<byte[]> POSITIONS_BY_CURSOR =
      new Long2ObjectLinkedOpenHashMap<>();

  private final long cursor;
  private final GlobPattern pattern;
  private final Key prefix;
  private final int count;
  private final boolean includesStrings;

  /** Parses {@code cursor [MATCH pattern] [COUNT n] [TYPE type]}. */
  KeyScan(ArgumentReader arguments) {
    cursor = arguments.readLong("cursor", 0, ((long) Key.SLOT_COUNT << POSITION_ID_BITS) - 1);
    byte[] patternBytes = {'*'};
    long requestedCount = DEFAULT_COUNT;
    String type = "STRING";
    while (arguments.hasNext()) {
      switch (arguments.readKeyword("option")) {
        case "MATCH" -> patternBytes = arguments.readKey().getBytes();
        case "COUNT" -> requestedCount = arguments.readLong("COUNT", 1, Long.MAX_VALUE);
        case "TYPE" -> type = arguments.readKeyword("type");
        default -> throw arguments.createUnexpectedArgumentError();
      }
    }
    pattern = new GlobPattern(patternBytes);
    prefix = Key.wrap(pattern.getLiteralPrefix());
    count = (int) Math.min(requestedCount, Limits.MAX_SCAN_PAGE_KEYS);
    includesStrings = type.equals("STRING");
    int remainingBytes = patternBytes.length - prefix.getBytes().length;
    if (remainingBytes > MAX_PATTERN_BYTES_AFTER_PREFIX) {
      throw arguments.createError(
          Limits.describeExcess(
              "pattern length from its first wildcard",
              remainingBytes,
              MAX_PATTERN_BYTES_AFTER_PREFIX));
    }
  }

  int getCount() {
    return count;
  }

  TxnRequest createRequest(TxnOptions options) {
    byte[] position = findPosition(cursor);
    boolean isUnknown = position == null && cursor % (1L << POSITION_ID_BITS) != 0;
    return new TxnRequest.Scan(
        CoordinatorAccess.HANDLE,
        options,
        prefix,
        position != null ? position : StoreKeys.encodeDataKey(getFirstSlot(), prefix.getBytes()),
        isUnknown ? Limits.MAX_SCAN_PAGE_KEYS : count);
  }

  RespValue encodePage(TxnReply.Page page, RandomGenerator random) {
    byte[] next = page.nextCursor();
    int nextSlot = next == null ? Key.SLOT_COUNT : StoreKeys.decodeSlot(next, 0);
    boolean endsInFirstSlot = nextSlot == getFirstSlot();
    List<RespValue> keys = new ArrayList<>();
    for (ScanEntry entry : page.entries()) {
      byte[] key = entry.key().getBytes();
      if ((endsInFirstSlot || entry.key().getSlot() < nextSlot)
          && includesStrings
          && pattern.matches(key)) {
        keys.add(new RespValue.BulkString(key));
      }
    }
    long nextCursor = next == null ? 0 : (long) nextSlot << POSITION_ID_BITS;
    if (next != null && endsInFirstSlot) {
      nextCursor += random.nextLong(1, 1L << POSITION_ID_BITS);
      storePosition(nextCursor, next);
    }
    return new RespValue.Aggregate(
        List.of(RespValue.encodeText(Long.toString(nextCursor)), new RespValue.Aggregate(keys)));
  }

  private int getFirstSlot() {
    return prefix.hasHashTag() ? prefix.getSlot() : (int) (cursor >>> POSITION_ID_BITS);
  }

  private static synchronized byte @Nullable [] findPosition(long cursor) {
    return POSITIONS_BY_CURSOR.get(cursor);
  }

  private static synchronized void storePosition(long cursor, byte[] position) {
    POSITIONS_BY_CURSOR.put(cursor, position);
    if (POSITIONS_BY_CURSOR.size() > MAX_POSITIONS) {
      POSITIONS_BY_CURSOR.removeFirst();
    }
  }
}
