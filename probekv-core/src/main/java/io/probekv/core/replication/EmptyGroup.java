package io.probekv.core.replication;

import io.probekv.core.storage.KeyRange;
import io.probekv.core.storage.StoreBatch;
import java.util.List;

/**
 * A group as it can be created from this server's map: a shard without keys, or the placement
 * group.
 *
 * @param ranges the store keys that a replica of the group occupies
 * @param state the stored state of such a replica
 */
public record EmptyGroup(List<KeyRange> ranges, StoreBatch state) {}
