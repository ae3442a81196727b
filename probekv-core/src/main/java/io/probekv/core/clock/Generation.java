package io.probekv.core.clock;

import java.util.function.LongSupplier;

/**
 * The latest cold start of the cluster's time that this server knows of.
 *
 * <p>A generation is a ballot: a round in the high half, and its proposer's id in the low half.
 * Only the proposer sets its time, once servers that cover every shard have saved it. So each
 * quorum has a member that refuses the time of a server that ran through that cold start.
 */
final class Generation {
  /** That of a cluster without a cold start. */
  static final long FIRST = 1;

  /** How long another server's proposal may take. It doubles with each superseded own proposal. */
  private static final long MIN_BACKOFF_MS = 500;

  private static final int MAX_BACKOFF_DOUBLINGS = 5;

  private final int ownId;
  private final LongSupplier getMonotonicMs;
  private long value;
  private boolean isOwnProposal;
  private int proposalCount;
  private long backoffEndMs = Long.MIN_VALUE;

  Generation(int ownId, long savedValue, LongSupplier getMonotonicMs) {
    this.ownId = ownId;
    this.getMonotonicMs = getMonotonicMs;
    value = Math.max(FIRST, savedValue);
  }

  long getValue() {
    return value;
  }

  /** Returns whether this server has proposed the generation, and has not yet set its time. */
  boolean isOwnProposal() {
    return isOwnProposal;
  }

  boolean canPropose() {
    return !isOwnProposal && getMonotonicMs.getAsLong() >= backoffEndMs;
  }

  void proposeNext() {
    value = ((value >>> Integer.SIZE) + 1) << Integer.SIZE | ownId;
    isOwnProposal = true;
    proposalCount++;
  }

  /** Replaces the generation by {@code laterValue}, which must exceed it. */
  void adoptValue(long laterValue) {
    value = laterValue;
    isOwnProposal = false;
    backoffEndMs =
        getMonotonicMs.getAsLong()
            + (MIN_BACKOFF_MS << Math.min(proposalCount, MAX_BACKOFF_DOUBLINGS));
  }

  void endProposals() {
    isOwnProposal = false;
    proposalCount = 0;
  }
}
