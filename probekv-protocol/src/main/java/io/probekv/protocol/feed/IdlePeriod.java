package io.probekv.protocol.feed;

import io.probekv.protocol.TxnId;
import io.probekv.protocol.wire.Codec;

/**
 * The timestamps between two distant records of a shard's log. They do not measure time: a cluster
 * that restarts with its wall clocks ahead skips timestamps. A restore counts none of them against
 * the TTLs of the slots from {@code firstSlot} up to {@code endSlot}.
 */
public record IdlePeriod(int firstSlot, int endSlot, long startTimestamp, long endTimestamp) {
  /** No server has the id 0. */
  private static final TxnId TXN_ID = new TxnId(0, 0, 0, 0);

  private static final Codec<IdlePeriod> CODEC = Codec.of(IdlePeriod.class);

  /** Returns whether {@code entry} holds an idle period instead of writes. */
  public static boolean isEncodedIn(FeedEntry entry) {
    return entry.txnId().equals(TXN_ID);
  }

  public static IdlePeriod fromEntry(FeedEntry entry) {
    return CODEC.decode(entry.encodedWrites());
  }

  /** The entry is at the period's start, so a reader has it before any timestamp within it. */
  public FeedEntry toEntry() {
    return new FeedEntry(startTimestamp + 1, TXN_ID, CODEC.encode(this));
  }
}
