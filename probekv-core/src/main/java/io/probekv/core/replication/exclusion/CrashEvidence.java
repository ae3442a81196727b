package io.probekv.core.replication.exclusion;

import io.probekv.core.replication.context.HostContext;
import io.probekv.core.replication.context.Timeouts;
import it.unimi.dsi.fastutil.ints.Int2LongArrayMap;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.IntArraySet;
import it.unimi.dsi.fastutil.ints.IntSet;

/**
 * Distinguishes a member's crash or partition from its clean stop. A member that this process has
 * never known to run counts as stopped cleanly.
 */
final class CrashEvidence {
  private final HostContext context;
  private final IntSet runningIds = new IntArraySet();
  private final Int2LongMap noticeTimesMs = new Int2LongArrayMap();

  CrashEvidence(HostContext context) {
    this.context = context;
    noticeTimesMs.defaultReturnValue(Long.MIN_VALUE);
  }

  /** A stopping member repeats its notice, so a later message is from its next process. */
  void recordRunning(int serverId) {
    if (!runningIds.contains(serverId)
        && noticeTimesMs.get(serverId) + Timeouts.UNRESPONSIVE_MS < context.getNowMs()) {
      noticeTimesMs.remove(serverId);
      runningIds.add(serverId);
    }
  }

  void recordShutdownNotice(int serverId) {
    runningIds.remove(serverId);
    noticeTimesMs.put(serverId, context.getNowMs());
  }

  /** Requires that {@code silentId} does not answer. */
  boolean hasCrashed(int silentId) {
    return runningIds.contains(silentId);
  }
}
