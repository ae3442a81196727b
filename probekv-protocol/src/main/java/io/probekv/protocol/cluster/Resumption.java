package io.probekv.protocol.cluster;

import java.util.List;

/**
 * The instruction to resume one group after an accepted loss. It is not stored, so a later process
 * of the same server, whose disk may differ, never executes it.
 *
 * @param group the slots, the voters and the first term
 * @param index the log index of the resumed state
 * @param sourceId the server whose copy becomes that state
 * @param isEmpty whether the source creates a state without keys instead
 * @param processIds the {@link Inventory#processId} of the source and of each voter
 */
public record Resumption(
    ShardInfo group, long index, int sourceId, boolean isEmpty, List<Long> processIds) {}
