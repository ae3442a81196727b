package io.probekv.core.replication.stream;

import io.probekv.core.replication.apply.AppliedState;
import io.probekv.core.replication.apply.Applier;
import io.probekv.core.replication.apply.ReplicaHealth;
import io.probekv.core.replication.state.IncarnationFencing;
import io.probekv.core.replication.state.RaftLog;
import io.probekv.core.replication.state.ReplicaState;
import io.probekv.core.runtime.Loop;
import io.probekv.protocol.peer.LogEntry;
import io.probekv.protocol.peer.LogPosition;
import io.probekv.protocol.peer.RaftMessage;
import io.probekv.protocol.peer.RaftMessage.Header;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The receiving end of a {@link LogSender}. Its replica has already checked that the sender may
 * write the log.
 */
public final class LogReceiver {
  /** Entries are dropped while this much awaits an fsync. The sender repeats them later. */
  private static final long MAX_UNSYNCED_BYTES = 64 << 20;

  /**
   * A loop's unsynced backlog is written whatever the free space and the log's size are by then.
   */
  private static final long MAX_UNSYNCED_BACKLOG_BYTES = 16 << 20;

  private final int groupId;
  private final RaftLog log;
  private final IncarnationFencing fencing;
  private final ReplicaState state;
  private final AppliedState appliedState;
  private final ReplicaHealth health;
  private final CatchUpStreams catchUpStreams;
  private final Predicate<Header> isCurrentStream;
  private final Loop loop;
  private int senderId;

  /** The newest accepted request of the current stream. */
  private Header acceptedHeader = new Header(0, 0, 0);

  /** The log is known to match the current stream up to here. */
  private long verifiedIndex;

  private boolean hasReachedSenderCommitIndex;
  private boolean isAcknowledgementScheduled;
  private boolean isRefusingEntries;
  private long senderCommitIndex;
  private @Nullable SnapshotReceiver snapshot;

  public LogReceiver(
      ReplicaState state,
      AppliedState appliedState,
      ReplicaHealth health,
      CatchUpStreams catchUpStreams,
      Predicate<Header> isCurrentStream) {
    groupId = state.groupId();
    log = state.log();
    fencing = state.fencing();
    this.state = state;
    this.appliedState = appliedState;
    this.health = health;
    this.catchUpStreams = catchUpStreams;
    this.isCurrentStream = isCurrentStream;
    loop = state.context().loop;
  }

  /** Returns whether the log has had all of a sender's commits since the start or last snapshot. */
  public boolean hasReachedSenderCommitIndex() {
    return hasReachedSenderCommitIndex;
  }

  public void handleRequest(int from, RaftMessage.StreamMessage request) {
    Header header = request.header();
    if (header.term() != acceptedHeader.term()
        || header.catchUpId() != acceptedHeader.catchUpId()) {
      senderId = from;
      acceptedHeader = new Header(header.term(), header.catchUpId(), 0);
      verifiedIndex = 0;
    }
    if (request instanceof RaftMessage.Append append) {
      handleAppend(append);
    } else if (request instanceof RaftMessage.SnapshotOffer offer) {
      handleOffer(offer);
    } else if (request instanceof RaftMessage.SnapshotChunk chunk
        && snapshot != null
        && snapshot.installationId == chunk.installationId()) {
      snapshot.handleChunk(chunk);
    } else {
      refuseSnapshot(header);
    }
  }

  private void refuseSnapshot(Header header) {
    loop.send(senderId, new RaftMessage.SnapshotReply(groupId, header, 0, 0, true, 0, 0));
  }

  private void handleAppend(RaftMessage.Append append) {
    LogPosition previous = append.previous();
    Applier applier = appliedState.getApplier();
    if (applier == null || !isMatching(previous.index(), previous.term())) {
      LogPosition hint = applier == null ? LogPosition.EMPTY : log.findLastPossibleMatch(previous);
      loop.send(
          senderId,
          new RaftMessage.AppendRejected(
              groupId, fencing.getOwnIncarnation(), append.header(), hint, health.getCondition()));
      return;
    }
    senderCommitIndex = append.commitIndex();
    List<LogEntry> entries = append.entries();
    int knownCount = 0;
    while (knownCount < entries.size()
        && isMatching(previous.index() + 1 + knownCount, entries.get(knownCount).term())) {
      knownCount++;
    }
    boolean isRefused = knownCount < entries.size() && !hasRoomAfter(previous.index() + knownCount);
    if (isRefused) {
      isRefusingEntries = true;
      entries = entries.subList(0, knownCount);
    }
    if (knownCount < entries.size()) {
      long firstNewIndex = previous.index() + 1 + knownCount;
      // A checkpoint can outlive the term that committed it, so a deposed sender may contradict it.
      if (firstNewIndex <= log.getCommitIndex()) {
        return;
      }
      if (firstNewIndex <= log.getLastIndex()) {
        catchUpStreams.closeStreams();
      }
      List<LogEntry> newEntries = entries.subList(knownCount, entries.size());
      fencing.mergeLoggedIncarnations(senderId, newEntries);
      log.appendEntries(firstNewIndex, newEntries);
    }
    verifiedIndex = Math.max(verifiedIndex, previous.index() + entries.size());
    if (append.header().sequence() > acceptedHeader.sequence()) {
      acceptedHeader = append.header();
    }
    hasReachedSenderCommitIndex |= verifiedIndex >= append.commitIndex();
    log.advanceCommitIndex(Math.min(append.commitIndex(), verifiedIndex));
    if (isRefused) {
      // It must precede the rejection of the next append, which would cause a retransmission.
      sendAcknowledgement();
    } else if (knownCount == entries.size()) {
      scheduleAcknowledgement();
    }
    applier.applyEntriesIfDue();
  }

  /**
   * Returns whether the heap and the disk have room for the sender's entries after {@code index}.
   */
  private boolean hasRoomAfter(long index) {
    // A backlog would take the space that the store needs before the log can shrink.
    boolean isBacklog = index >= log.getLastIndex() && index < senderCommitIndex;
    return log.getUnsyncedBytes() <= MAX_UNSYNCED_BYTES
        && state.context().hasRoomForUnsyncedEntries()
        && !state.context().logStore.isFull()
        && !(isBacklog
            && state.context().getUnsyncedBytes() * loop.getLoopCount()
                > MAX_UNSYNCED_BACKLOG_BYTES)
        && !(isBacklog && state.context().logStore.isWaitingForRelease());
  }

  /** Compacted entries are committed. The first entry whose term is known verifies them. */
  private boolean isMatching(long index, long term) {
    return (log.isCompacted(index) && term <= log.getFirstTerm()) || log.hasEntry(index, term);
  }

  /** Sends one acknowledgement for everything that this turn received or made durable. */
  public void scheduleAcknowledgement() {
    if (!isAcknowledgementScheduled) {
      isAcknowledgementScheduled = true;
      loop.runAtTurnEnd(this::sendAcknowledgement);
    }
  }

  private void sendAcknowledgement() {
    isAcknowledgementScheduled = false;
    isRefusingEntries = isRefusingEntries && !hasRoomAfter(verifiedIndex);
    if (acceptedHeader.sequence() != 0 && isCurrentStream.test(acceptedHeader)) {
      loop.send(
          senderId,
          new RaftMessage.AppendAccepted(
              groupId,
              fencing.getOwnIncarnation(),
              acceptedHeader,
              Math.min(verifiedIndex, log.getDurableIndex()),
              health.getCondition(),
              isRefusingEntries));
    }
  }

  private void handleOffer(RaftMessage.SnapshotOffer offer) {
    if (snapshot != null && snapshot.offer.header().equals(offer.header())) {
      snapshot.sendReply();
      return;
    }
    fencing.mergeLeaderIncarnations(senderId, offer.incarnations());
    if (snapshot != null && snapshot.hasPendingWrites()) {
      refuseSnapshot(offer.header());
      return;
    }
    SnapshotReceiver offered = new SnapshotReceiver(state, appliedState, senderId, offer);
    if (offered.tryStart()) {
      close();
      snapshot = offered;
      hasReachedSenderCommitIndex = false;
    }
  }

  public void close() {
    if (snapshot != null) {
      snapshot.close();
    }
  }
}
