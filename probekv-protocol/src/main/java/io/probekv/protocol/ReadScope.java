package io.probekv.protocol;

import io.probekv.protocol.client.Reply;
import io.probekv.protocol.cluster.ClusterEpoch;
import org.jspecify.annotations.Nullable;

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

  /** Returns why a copy with this scope cannot take a page of {@code actual}, or null. */
  public Reply.@Nullable Failure findChange(ReadScope actual) {
    if (actual.epochId != epochId) {
      return Reply.Failure.of(
          ErrorCode.ERR,
          FailureReason.EPOCH_CHANGED,
          "the cluster has accepted a loss, and may lack commits that were read earlier: its epoch is "
              + ClusterEpoch.formatId(actual.epochId)
              + ", expected "
              + ClusterEpoch.formatId(epochId));
    }
    if (actual.keyFilterId == keyFilterId) {
      return null;
    }
    return Reply.Failure.of(
        ErrorCode.ERR,
        FailureReason.KEY_FILTER_CHANGED,
        keyFilterId == NO_KEY_FILTER
            ? "the user has key patterns, but the earlier reads had all keys"
            : "the user's key patterns differ from those of the earlier reads");
  }
}
