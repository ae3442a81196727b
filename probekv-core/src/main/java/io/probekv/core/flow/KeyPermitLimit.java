package io.probekv.core.flow;

import io.probekv.protocol.peer.ShardMessage.PermitMessage;

/**
 * A number of permits for each congested key, at which a set share of their holders is blocked.
 *
 * <p>That assumes keys of similar popularity. Transactions that start on thousands of keys may all
 * go on to the same few, where more of them only lengthen the queues. So the limit also falls while
 * over a quarter of them pass through a long queue.
 */
public final class KeyPermitLimit implements PermitLimit {
  private static final int MIN_PERMIT_COUNT = 4;
  private static final double MIN_PERMITS_PER_KEY = 0.08;

  /** The limit on the depth of waits hides conflicts, so the adaptation alone may not stop. */
  private static final double MAX_PERMITS_PER_KEY = 0.5;

  private static final double ADAPTATION_GAIN = 0.002;

  private static final int MIN_QUEUE_LIMIT = 32;
  private static final double DECREASE_PER_LONG_QUEUE = 0.002;
  private static final double INCREASE_PER_LEASE = DECREASE_PER_LONG_QUEUE / 4;

  private final double blockedShare;
  private double queueLimit = Double.POSITIVE_INFINITY;
  private double permitsPerKey = 2 * MIN_PERMITS_PER_KEY;

  public KeyPermitLimit(FlowSettings settings) {
    blockedShare = settings.blockedShare();
  }

  /** Returns the least limit of a pool with {@code keyCount} congested keys. */
  public static int computeMinLimit(int keyCount) {
    return computeLimit(MIN_PERMITS_PER_KEY, keyCount);
  }

  /** A stalled key alone is no evidence of congestion, so there is no limit without such keys. */
  @Override
  public int getLimit(int congestedKeyCount) {
    return congestedKeyCount == 0
        ? Integer.MAX_VALUE
        : (int) Math.min(queueLimit, computeLimit(permitsPerKey, congestedKeyCount));
  }

  @Override
  public void recordLongQueues(int handoverCount, int congestedKeyCount) {
    int keyLimit = computeLimit(permitsPerKey, congestedKeyCount);
    if (handoverCount > 0) {
      double factor = 1 - DECREASE_PER_LONG_QUEUE * handoverCount;
      queueLimit = Math.max(MIN_QUEUE_LIMIT, Math.min(queueLimit, keyLimit) * factor);
    } else if (queueLimit > keyLimit) {
      queueLimit = Double.POSITIVE_INFINITY;
    }
  }

  @Override
  public void adaptLimit(int conflictSample, boolean endsLease, boolean hasBacklog) {
    queueLimit *= endsLease ? 1 + INCREASE_PER_LEASE : 1;
    // A limit that delays no request has no effect on the conflict rate.
    if (conflictSample != PermitMessage.NO_SAMPLE && hasBacklog) {
      double error = blockedShare - conflictSample / permitsPerKey;
      double adapted = permitsPerKey * (1 + ADAPTATION_GAIN * error);
      permitsPerKey = Math.max(MIN_PERMITS_PER_KEY, Math.min(MAX_PERMITS_PER_KEY, adapted));
    }
  }

  private static int computeLimit(double permitsPerKey, int keyCount) {
    return MIN_PERMIT_COUNT + (int) (permitsPerKey * keyCount);
  }
}
