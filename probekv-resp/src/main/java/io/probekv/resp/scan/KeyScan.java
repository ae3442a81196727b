package io.probekv.resp.scan;

import io.probekv.core.storage.StoreKeys;
import io.probekv.protocol.GlobPattern;
import io.probekv.protocol.Key;
import io.probekv.protocol.Limits;
import io.probekv.protocol.ScanEntry;
import io.probekv.protocol.SlotCursor;
import io.probekv.protocol.client.TxnOptions;
import io.probekv.protocol.client.TxnReply;
import io.probekv.protocol.client.TxnRequest;
import io.probekv.resp.attempt.CoordinatorAccess;
import io.probekv.resp.codec.ArgumentReader;
import io.probekv.resp.codec.RespValue;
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
 * its start in the largest page: Redis's guarantee allows repeats, but no omission. A slot that
 * does not fit that page is restarted only a few times, so that every scan ends.
 */
public final class KeyScan {
  private static final int DEFAULT_COUNT = 10;

  /** With a slot's 16 bits, a cursor is exact as a JavaScript number. */
  private static final int POSITION_ID_BITS = 37;

  /** The low bits of an id count how often its slot was restarted. */
  private static final int MAX_RESTART_COUNT = 3;

  /** Shared by all loops, because a pool's connections are on any of them. */
  private static final ScanPositions POSITIONS = new ScanPositions(24 << 20);

  private final long cursor;

  /** A {@link GlobPattern} takes 4 KiB, which a queued command must not retain. */
  private final byte[] patternText;

  private final Key prefix;
  private final int count;
  private final boolean includesStrings;
  private final byte @Nullable [] position;

  /** Parses {@code cursor [MATCH pattern] [COUNT n] [TYPE type]}. */
  public KeyScan(ArgumentReader arguments) {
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
    patternText = patternBytes;
    prefix = Key.wrap(new GlobPattern(patternText).getLiteralPrefix());
    count = (int) Math.min(requestedCount, Limits.MAX_SCAN_PAGE_KEYS);
    includesStrings = type.equals("STRING");
    position = POSITIONS.findPosition(cursor);
  }

  public int getCount() {
    return count;
  }

  public TxnRequest createRequest(TxnOptions options) {

    return new TxnRequest.Scan(
        CoordinatorAccess.HANDLE,
        options,
        prefix,
        position != null ? position : StoreKeys.encodeDataKey(getFirstSlot(), prefix.getBytes()),
        isRestart() ? Limits.MAX_SCAN_PAGE_KEYS : count);
  }

  public RespValue encodePage(TxnReply.Page page, String address, RandomGenerator random) {
    byte[] next = page.nextCursor();
    int nextSlot = next == null ? Key.SLOT_COUNT : SlotCursor.getSlot(next);
    boolean endsInFirstSlot = nextSlot == getFirstSlot();
    GlobPattern pattern = new GlobPattern(patternText);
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
      long restartCount = (cursor & MAX_RESTART_COUNT) + (isRestart() ? 1 : 0);
      if (restartCount > MAX_RESTART_COUNT) {
        return new RespValue.SimpleError(
            "ERR this server does not know the cursor, and the scan has restarted a large hash tag "
                + MAX_RESTART_COUNT
                + " times; send all its calls to one server, or use TXN.SCAN");
      }
      long slotCursor = nextCursor;
      do {
        nextCursor =
            slotCursor
                + (random.nextLong(MAX_RESTART_COUNT + 1, 1L << POSITION_ID_BITS)
                    & ~MAX_RESTART_COUNT)
                + restartCount;
      } while (!POSITIONS.tryAddPosition(nextCursor, next, cursor, address));
    }
    return new RespValue.Aggregate(
        List.of(RespValue.encodeText(Long.toString(nextCursor)), new RespValue.Aggregate(keys)));
  }

  private int getFirstSlot() {
    return prefix.hasHashTag() ? prefix.getSlot() : (int) (cursor >>> POSITION_ID_BITS);
  }

  private boolean isRestart() {
    return position == null && cursor % (1L << POSITION_ID_BITS) != 0;
  }
}
