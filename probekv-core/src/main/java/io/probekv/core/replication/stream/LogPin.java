package io.probekv.core.replication.stream;

import io.probekv.core.replication.context.HostContext;
import io.probekv.core.replication.state.RaftLog;
import io.probekv.core.replication.state.ReplicaState;

/**
 * Retains the entries that follow a snapshot, for a peer whose snapshots the log keeps outrunning.
 */
final class LogPin {
  private static final int PROGRESS_TIMEOUT_MS = 10_000;

  private final HostContext context;
  private final RaftLog log;
  private final long minFreeDiskBytes;
  private long index;
  private long progressAtMs;

  LogPin(ReplicaState state) {
    context = state.context();
    log = state.log();
    minFreeDiskBytes = context.store.getFreeDiskBytes() / 2;
    index = state.storedState().getRecord().applied().index();
    progressAtMs = context.getNowMs();
    log.pinEntriesAfter(this, index);
  }

  /** Follows the peer's progress. Returns false if it has stalled or the disk needs the space. */
  boolean tryRenew(boolean isSendingSnapshot, long matchIndex) {
    if (isSendingSnapshot || matchIndex > index) {
      progressAtMs = context.getNowMs();
      index = Math.max(index, matchIndex);
      log.pinEntriesAfter(this, index);
    }
    return context.getNowMs() - progressAtMs <= PROGRESS_TIMEOUT_MS
        && context.store.getFreeDiskBytes() > minFreeDiskBytes
        && !context.logStore.isDiskFull();
  }

  void close() {
    log.unpinEntries(this);
  }
}
