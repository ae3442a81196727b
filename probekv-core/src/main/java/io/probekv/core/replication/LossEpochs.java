package io.probekv.core.replication;

import io.probekv.protocol.cluster.Membership;
import io.probekv.protocol.peer.RaftMessage;

/**
 * A group's terms are divided into epochs, and each accepted loss starts a later one. Log indexes
 * repeat after a loss, so a version that outlives the log has the epoch in its high bits.
 */
public final class LossEpochs {
  /**
   * An accepted loss skips this many terms, so that a lost disk that returns has no entry that
   * seems to match a new one.
   */
  public static final long TERM_COUNT = 1_000_000;

  private static final int INDEX_BITS = 48;

  private LossEpochs() {}

  /** Returns a version that exceeds those of all epochs before that of {@code term}. */
  public static long encodeVersion(long term, long index) {
    return getEpoch(term) << INDEX_BITS | index;
  }

  public static long getEpoch(long term) {
    return term / TERM_COUNT;
  }

  public static long decodeEpoch(long version) {
    return version >>> INDEX_BITS;
  }

  public static long decodeIndex(long version) {
    return version & ((1L << INDEX_BITS) - 1);
  }

  /**
   * Returns whether a request is from no member of {@code membership}, and from an epoch before
   * that of {@code ownTerm}. With the term of a reply, its sender could be elected by its lost
   * membership in the new epoch. A {@code requestTerm} of 0 has no epoch.
   */
  public static boolean isFromLostMembership(
      int senderId, long requestTerm, long ownTerm, Membership membership) {
    return requestTerm != 0
        && getEpoch(requestTerm) < getEpoch(ownTerm)
        && !membership.isMember(senderId);
  }

  /** Returns 0 if {@code message} has no term. */
  public static long getSenderTerm(RaftMessage.ToMember message) {
    if (message instanceof RaftMessage.Append append) {
      return append.header().term();
    }
    if (message instanceof RaftMessage.VoteRequest request) {
      return request.term();
    }
    return message instanceof RaftMessage.RecoveryRequest request ? request.term() : 0;
  }

  public static boolean isAfterLoss(long term) {
    return term >= TERM_COUNT;
  }

  /**
   * Placement adds one learner at a time, so only {@code VoterReplacer} creates such a membership.
   */
  public static boolean isAwaitingSecondVoter(long term, Membership membership) {
    return isAfterLoss(term) && membership.voters().size() == 1 && membership.learners().size() > 1;
  }

  /** Returns the first term of the epoch of {@code term}. */
  public static long getFirstTerm(long term) {
    return Math.max(1, term - term % TERM_COUNT);
  }
}
