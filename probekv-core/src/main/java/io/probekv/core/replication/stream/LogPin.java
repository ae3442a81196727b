package io.probekv.core.replication.stream;

import io.probekv.core.replication.context.HostContext;
import io.probekv.core.replication.state.RaftLog;
import io.probekv.core.replication.state.ReplicaState;
import io.probekv.protocol.peer.LogEntry;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;

/**
 * Retains the entries that follow a snapshot, for a peer whose snapshots the log keeps outrunning.
 * It copies them to an {@link EntrySpool}, so that the log stays within its size limit.
 */
final class LogPin {
  private static final int PROGRESS_TIMEOUT_MS = 10_000;

  private final HostContext context;
  private final RaftLog log;
  private final long minFreeDiskBytes;
  private final EntrySpool spool;
  private long index;
  private long progressAtMs;
  private boolean isCopying;
  private boolean isClosed;

  LogPin(ReplicaState state) {
    context = state.context();
    log = state.log();
    minFreeDiskBytes = context.store.getFreeDiskBytes() / 2;
    index = state.storedState().getRecord().applied().index();
    progressAtMs = context.getNowMs();
    spool =
        new EntrySpool(context.store, context.loop.getMemory(), context.generateNonce(), index + 1);
    copyEntries();
  }

  EntrySpool getSpool() {
    return spool;
  }

  /** Follows the peer's progress. Returns false if it has stalled or the disk needs the space. */
  boolean tryRenew(boolean isSendingSnapshot, long matchIndex) {
    if (isSendingSnapshot || matchIndex > index) {
      progressAtMs = context.getNowMs();
      index = Math.max(index, matchIndex);
      spool.discardChunks(index);
    }
    if (!isCopying) {
      copyEntries();
    }
    return context.getNowMs() - progressAtMs <= PROGRESS_TIMEOUT_MS
        && context.store.getFreeDiskBytes() > minFreeDiskBytes
        && !context.logStore.isDiskFull();
  }

  private void copyEntries() {
    long nextIndex = spool.getNextIndex();
    log.pinEntriesAfter(this, nextIndex - 1, index);
    isCopying = nextIndex <= log.getCommitIndex();
    if (!isCopying) {
      return;
    }
    if (log.findCachedEntry(nextIndex) == null) {
      log.readEntries(nextIndex, log.getCommitIndex(), EntrySpool.CHUNK_BYTES, this::addEntries);
    } else {
      addEntries(
          LongStream.rangeClosed(nextIndex, log.getCommitIndex())
              .mapToObj(cachedIndex -> Objects.requireNonNull(log.findCachedEntry(cachedIndex)))
              .toList());
    }
  }

  private void addEntries(List<LogEntry> entries) {
    if (!isClosed) {
      spool.addEntries(entries, this::copyEntries);
    }
  }

  void close() {
    isClosed = true;
    spool.close();
    log.unpinEntries(this);
  }
}
