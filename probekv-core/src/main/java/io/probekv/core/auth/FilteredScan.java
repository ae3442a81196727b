package io.probekv.core.auth;

import io.probekv.protocol.Key;
import io.probekv.protocol.ScanEntry;
import io.probekv.protocol.SlotCursor;
import io.probekv.protocol.client.TxnReply;
import io.probekv.protocol.client.TxnRequest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One page of a scan by a user with key patterns.
 *
 * <p>A cursor contains a key, and where a page ends shows which keys exist. So the page is
 * assembled from unfiltered ones until it has enough keys of the user, or the scan ends. Failing
 * that, it ends between two slots, after a random amount of work. If the client never gets the
 * cursor, it ends anywhere once {@code isPastDeadline}.
 */
final class FilteredScan {
  private static final int MAX_PAGE_BYTES = 1 << 20;

  /** The least limit of a further page, which may have to pass many keys of other users. */
  private static final int MIN_CONTINUATION_KEYS = 1000;

  private static final int MIN_CONTINUATION_COUNT = 4;

  private final UserKeyFilter keys;
  private final RandomGenerator random;
  private final BooleanSupplier isPastDeadline;
  private final TxnRequest.Scan scan;
  private final TxnRequest.@Nullable LongScan longScan;
  private final List<ScanEntry> entries = new ArrayList<>();
  private long entryBytes;
  private int remainingContinuationCount;

  FilteredScan(
      UserKeyFilter keys,
      TxnRequest.Scan scan,
      TxnRequest.@Nullable LongScan longScan,
      RandomGenerator random,
      BooleanSupplier isPastDeadline) {
    this.isPastDeadline = isPastDeadline;
    this.keys = keys;
    this.random = random;
    remainingContinuationCount = random.nextInt(MIN_CONTINUATION_COUNT, 4 * MIN_CONTINUATION_COUNT);
    this.scan = scan;
    this.longScan = longScan;
  }

  /** Returns the user's page, or null if it needs the reply to {@link #createContinuation}. */
  TxnReply.@Nullable Page addPage(TxnReply.Page page) {
    for (ScanEntry entry : page.entries()) {
      if (keys.selectsKey(entry.key())) {
        entries.add(entry);
        entryBytes += entry.key().getBytes().length + entry.value().length;
        if (entries.size() >= scan.limit() || entryBytes >= MAX_PAGE_BYTES) {
          return createPage(page, createCursorAfter(entry.key()));
        }
      }
    }
    if (page.nextCursor() == null) {
      return createPage(page, null);
    }
    if (isPastDeadline.getAsBoolean()) {
      return createPage(page, page.nextCursor());
    }
    int nextSlot = SlotCursor.getSlot(page.nextCursor());
    if (remainingContinuationCount-- > 0 || nextSlot == scan.getFirstSlot()) {
      return null;
    }
    Key lastKey = entries.isEmpty() ? null : entries.get(entries.size() - 1).key();
    return createPage(
        page,
        lastKey != null && lastKey.getSlot() == nextSlot
            ? createCursorAfter(lastKey)
            : SlotCursor.ofPosition(nextSlot, scan.prefix().getBytes()));
  }

  TxnRequest createContinuation(TxnReply.Page page) {
    TxnRequest.Scan next =
        new TxnRequest.Scan(
            scan.handle(),
            null,
            scan.prefix(),
            Objects.requireNonNull(page.nextCursor()),
            random.nextInt(MIN_CONTINUATION_KEYS, 2 * MIN_CONTINUATION_KEYS),
            scan.bounds());
    return longScan == null ? next : new TxnRequest.LongScan(next, 0, longScan.leaseId());
  }

  private byte @Nullable [] createCursorAfter(Key key) {
    byte[] bytes = key.getBytes();
    if (!scan.bounds().isReverse()) {
      return SlotCursor.ofPosition(key.getSlot(), Arrays.copyOf(bytes, bytes.length + 1));
    }
    // In reverse, a cursor is exclusive, and that of the prefix starts the scan.
    return key.equals(scan.prefix()) ? null : SlotCursor.ofPosition(key.getSlot(), bytes);
  }

  private TxnReply.Page createPage(TxnReply.Page lastPage, byte @Nullable [] cursor) {
    return new TxnReply.Page(
        entries,
        cursor != null && SlotCursor.isLimited(scan.cursor())
            ? SlotCursor.addLimit(cursor, scan.getEndSlot())
            : cursor,
        lastPage.snapshotTimestamp(),
        keys.getId());
  }
}
