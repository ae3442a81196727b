package io.probekv.client.feed;

import io.probekv.protocol.ReadScope;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The state of a cluster's change feed.
 *
 * @param retention the least retention of any shard; zero if the feed is off on one
 * @param isRecording whether every shard records, for the retention or for a backup's lease
 * @param startTimestamp the feed has every commit after it
 * @param resolvedTimestamp no further commit will appear at or before it
 * @param storedBytes the size of one copy of the feed
 * @param scope null before cluster version 4
 */
public record FeedSummary(
    Duration retention,
    boolean isRecording,
    int leaseCount,
    long startTimestamp,
    long resolvedTimestamp,
    long storedBytes,
    @Nullable ReadScope scope) {}
