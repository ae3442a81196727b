package io.probekv.protocol.cluster;

import java.util.List;

/**
 * Where the slots from {@code firstSlot} (inclusive) to {@code endSlot} (exclusive) are stored.
 *
 * @param id positive; also the id of the shard's replication group
 * @param replicas server ids
 * @param leaderHint the server that was last known to lead
 */
public record ShardInfo(
    int id, int firstSlot, int endSlot, List<Integer> replicas, int leaderHint) {}
