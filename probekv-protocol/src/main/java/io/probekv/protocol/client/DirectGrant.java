package io.probekv.protocol.client;

import io.probekv.protocol.Key;
import java.util.List;

/**
 * The locks of a {@link TxnRequest.TryLock}, which the attempt's next request to its coordinator
 * reports.
 */
public record DirectGrant(int shardId, long lockToken, boolean exclusive, List<Key> keys) {}
