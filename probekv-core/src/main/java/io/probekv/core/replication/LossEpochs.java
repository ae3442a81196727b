package io.probekv.core.replication;

import io.probekv.protocol.cluster.ClusterEpoch;
import io.probekv.protocol.peer.RaftMessage;

/**
 * A group's terms are divided into epochs: that of the {@link ClusterEpoch} which last resumed it,
 * or 0. Log indexes repeat after a loss, so a version that outlives the log has the epoch in its
 * high bits.
 */
public final class LossEpochs {
  public static final long TERM_COUNT = ClusterEpoch.TERM_COUNT;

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

  /** Returns the first term of the epoch of {@code term}. */
  public static long getFirstTerm(long term) {
    return Math.max(1, term - term % TERM_COUNT);
  }
}
