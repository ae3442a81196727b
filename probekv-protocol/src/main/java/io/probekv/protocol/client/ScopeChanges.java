package io.probekv.protocol.client;

import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.FailureReason;
import io.probekv.protocol.ReadScope;
import io.probekv.protocol.cluster.ClusterEpoch;
import org.jspecify.annotations.Nullable;

/** Compares {@link ReadScope}s. That class is part of the client's API, which has no replies. */
public final class ScopeChanges {
  private ScopeChanges() {}

  /**
   * Returns why a copy with the scope {@code expected} cannot take a page of {@code actual}, or
   * null.
   */
  public static Reply.@Nullable Failure findChange(ReadScope expected, ReadScope actual) {
    if (actual.epochId() != expected.epochId()) {
      return Reply.Failure.of(
          ErrorCode.ERR,
          FailureReason.EPOCH_CHANGED,
          "the cluster has accepted a loss, and may lack commits that were read earlier: its epoch is "
              + ClusterEpoch.formatId(actual.epochId())
              + ", expected "
              + ClusterEpoch.formatId(expected.epochId()));
    }
    if (actual.keyFilterId() == expected.keyFilterId()) {
      return null;
    }
    return Reply.Failure.of(
        ErrorCode.ERR,
        FailureReason.KEY_FILTER_CHANGED,
        expected.keyFilterId() == ReadScope.NO_KEY_FILTER
            ? "the user has key patterns, but the earlier reads had all keys"
            : "the user's key patterns differ from those of the earlier reads");
  }
}
