package io.probekv.protocol;

import io.probekv.protocol.cluster.ClusterEpoch;

/**
 * What a page of a scan or of the change feed depends on, apart from its timestamp. Pages of
 * different scopes do not combine to a state that the cluster has had.
 *
 * @param epochId that of the {@link ClusterEpoch}
 * @param keyFilterId a digest of the user's key patterns, or {@link #NO_KEY_FILTER}
 */
public record ReadScope(long epochId, long keyFilterId) {
  public static final long NO_KEY_FILTER = 0;

  public ReadScope withKeyFilterId(long value) {
    return new ReadScope(epochId, value);
  }
}
