package io.probekv.core.flow;

import io.probekv.protocol.peer.ShardMessage.PermitMessage;

/** The size of a {@link PermitPool}, which adapts to the conflicts that shards report. */
public interface PermitLimit {
  int getLimit(int congestedKeyCount);

  /**
   * Takes a shard's report, whose {@code conflictSample} may be {@link PermitMessage#NO_SAMPLE}.
   *
   * @param endsLease whether the report is the first that returns its transaction's permit
   */
  void adaptLimit(int conflictSample, boolean endsLease, boolean hasBacklog);

  /** Takes a shard's number of handovers that left several lock holders waiting. */
  default void recordLongQueues(int handoverCount, int congestedKeyCount) {}
}
