package io.probekv.protocol.feed;

/**
 * The timestamps between two distant records of a shard's log. They do not measure time: a cluster
 * that restarts with its wall clocks ahead skips timestamps. A restore counts none of them against
 * the TTLs of the slots from {@code firstSlot} up to {@code endSlot}.
 */
public record IdlePeriod(int firstSlot, int endSlot, long startTimestamp, long endTimestamp)
    implements FeedEntry.Content {}
