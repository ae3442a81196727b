package io.probekv.protocol.control;

import io.probekv.protocol.wire.Fixed;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A shard's state after a {@link ShardRequest}.
 *
 * @param endSlot the request did not reach the slots from this one on
 * @param timestamp a reading of the leader's clock, after every commit that it has applied
 * @param standby null if the cluster has never been a standby
 * @param voteTimestamp the shard's vote on the open round of {@code standby}, or 0
 * @param reports the last one of each worker; empty except at the first shard
 */
public record ShardResult(
    int endSlot,
    WriteMode mode,
    @Fixed long timestamp,
    @Nullable StandbyControl standby,
    long voteTimestamp,
    List<StandbyRequest.Report> reports) {}
