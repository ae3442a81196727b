package io.probekv.client.feed;

import java.time.Duration;

/**
 * The state of a cluster's change feed.
 *
 * @param retention the least retention of any shard; zero if the feed is off on one
 * @param isRecording whether every shard records, for the retention or for a backup's lease
 * @param startTimestamp the feed has every commit after it
 * @param resolvedTimestamp no further commit will appear at or before it
 * @param storedBytes the size of one copy of the feed
 */
public record FeedSummary(
    Duration retention,
    boolean isRecording,
    int leaseCount,
    long startTimestamp,
    long resolvedTimestamp,
    long storedBytes) {}
