package io.probekv.core.replication;

import io.probekv.core.storage.StoreBatch;
import io.probekv.protocol.cluster.Membership;
import io.probekv.protocol.peer.LogEntry;
import io.probekv.protocol.peer.RaftMessage.ForkPoint;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Runs one {@link StateMachine} instance: feeds it committed commands and serves its requests. */
final class Applier implements ReplicatedLog {
  /** Bounds one step of a backlog, so that a replica that catches up does not starve its loop. */
  private static final int STEP_BYTES = 256 << 10;

  private static final int MAX_LOOKAHEAD_ENTRIES = 256;

  /** Well below the backlog at which a replica reports that it is slow. */
  private static final int MAX_DEFERRED_ENTRIES = 64;

  private final Replica replica;
  private final HostContext context;
  private final RaftLog log;
  private final Checkpointer checkpointer;
  private final StateMachine stateMachine;
  private long appliedIndex;
  private Membership appliedMembership;
  private long unappliedBytes;

  /** Committed entries that were read from the disk, from {@code firstStoredIndex} on. */
  private List<LogEntry> storedEntries = List.of();

  private long firstStoredIndex;

  /** The last entry that waited for a load. It waits only once. */
  private long loadedIndex;

  private long lookaheadIndex;
  private long nextApplyMs;
  private @Nullable String discardReason;
  private boolean isStepPending;
  private boolean isServing;
  private boolean isClosed;

  Applier(Replica replica, ReplicaRecord record) {
    this.replica = replica;
    context = replica.context;
    log = replica.log;
    appliedIndex = record.applied().index();
    appliedMembership = record.membership();
    checkpointer = new Checkpointer(replica, this);
    stateMachine = context.factory.openStateMachine(replica.groupId, this);
  }

  StateMachine getStateMachine() {
    return stateMachine;
  }

  long getAppliedIndex() {
    return appliedIndex;
  }

  Membership getAppliedMembership() {
    return appliedMembership;
  }

  /** Returns whether the state machine has been told that it leads. */
  boolean isServing() {
    return isServing;
  }

  boolean isCheckpointStalled() {
    return checkpointer.isStalled();
  }

  long getCheckpointWriteAgeMs() {
    return checkpointer.getWriteAgeMs();
  }

  boolean isClosed() {
    return isClosed;
  }

  void tick() {
    checkpointer.tick();
    applyCommittedEntries();
  }

  /** Applies a follower's committed entries, or leaves them to a later call or the next tick. */
  void applyEntriesIfDue() {
    long nowMs = context.loop.getMonotonicMs();
    long entryCount = log.getCommitIndex() - appliedIndex;
    if (entryCount >= (nowMs >= nextApplyMs ? 1 : MAX_DEFERRED_ENTRIES)) {
      nextApplyMs = nowMs + Timeouts.FOLLOWER_APPLY_MS;
      applyCommittedEntries();
    }
  }

  void applyCommittedEntries() {
    long stepBytes = 0;
    while (!isStepPending && appliedIndex < log.getCommitIndex() && canApply()) {
      LogEntry entry = findEntry(appliedIndex + 1);
      if (entry == null) {
        isStepPending = true;
        log.readEntries(
            appliedIndex + 1, log.getCommitIndex(), STEP_BYTES, this::applyStoredEntries);
      } else if (stepBytes >= STEP_BYTES) {
        isStepPending = true;
        context.loop.schedule(1, this::startNextStep);
      } else if (loadedIndex <= appliedIndex && startLoading(entry, this::startNextStep)) {
        isStepPending = true;
        loadedIndex = appliedIndex + 1;
        loadAhead();
      } else {
        stepBytes += RaftLog.getSizeBytes(entry);
        applyEntry(entry);
      }
    }
    if (!isClosed) {
      replica.onEntriesApplied();
    }
  }

  private boolean canApply() {
    if (isClosed) {
      return false;
    }
    if (stateMachine.isBacklogged()) {
      checkpointer.requestCheckpoint();
      return false;
    }
    return true;
  }

  private void applyStoredEntries(List<LogEntry> entries) {
    if (entries.isEmpty() && !isClosed) {
      throw new IllegalStateException(
          "the log lacks unapplied entry " + (appliedIndex + 1) + " of group " + replica.groupId);
    }
    storedEntries = entries;
    firstStoredIndex = appliedIndex + 1;
    startNextStep();
  }

  private @Nullable LogEntry findEntry(long index) {
    long offset = index - firstStoredIndex;
    return offset < storedEntries.size()
        ? storedEntries.get((int) offset)
        : log.findCachedEntry(index);
  }

  private boolean startLoading(LogEntry entry, Runnable onLoaded) {
    return entry.type() == EntryTypes.COMMAND
        && stateMachine.startLoading(entry.payload(), onLoaded);
  }

  /** Overlaps the disk reads of the following entries with those of the next one. */
  private void loadAhead() {
    lookaheadIndex = Math.max(lookaheadIndex, loadedIndex);
    long endIndex = Math.min(log.getCommitIndex(), loadedIndex + MAX_LOOKAHEAD_ENTRIES);
    for (long stepBytes = 0;
        lookaheadIndex < endIndex && stepBytes < STEP_BYTES;
        lookaheadIndex++) {
      LogEntry entry = findEntry(lookaheadIndex + 1);
      if (entry == null) {
        return;
      }
      stepBytes += RaftLog.getSizeBytes(entry);
      startLoading(entry, () -> {});
    }
  }

  private void startNextStep() {
    isStepPending = false;
    applyCommittedEntries();
  }

  private void applyEntry(LogEntry entry) {
    appliedIndex++;
    if (appliedIndex + 1 == firstStoredIndex + storedEntries.size()) {
      storedEntries = List.of();
    }
    Membership membership = EntryTypes.findMembership(entry);
    if (entry.type() == EntryTypes.COMMAND) {
      if (isServing) {
        unappliedBytes -= entry.payload().length;
      }
      stateMachine.applyCommand(appliedIndex, entry.payload());
      if (discardReason != null) {
        replica.discardState(discardReason);
      }
    } else if (membership != null) {
      appliedMembership = membership;
      // Only the store proves that the change committed. Without it, recovery waits for removed
      // members too.
      checkpointer.requestDurableCheckpoint();
      context.notifyListener(
          listener -> listener.onMembershipCommitted(replica.groupId, membership));
    }
  }

  void startServing() {
    isServing = true;
    replica.endTransfer();
    stateMachine.onLeadershipGained();
  }

  void stopServing() {
    if (isServing) {
      isServing = false;
      unappliedBytes = 0;
      stateMachine.onLeadershipLost();
    }
  }

  void close() {
    stopServing();
    isClosed = true;
    stateMachine.close();
  }

  @Override
  public long getTerm() {
    return replica.getTerm();
  }

  @Override
  public int getLeaderId() {
    return replica.getLeaderId();
  }

  @Override
  public boolean isTransferring() {
    return replica.isTransferring();
  }

  @Override
  public long propose(byte[] command) {
    Leadership leadership = replica.getLeadership();
    if (leadership == null || !isServing) {
      throw new IllegalStateException(
          "server " + context.serverId + " does not lead group " + replica.groupId);
    }
    unappliedBytes += command.length;
    return leadership.appendEntry(EntryTypes.COMMAND, command);
  }

  @Override
  public void confirmLeadership(Runnable onConfirmed) {
    Leadership leadership = replica.getLeadership();
    if (leadership != null) {
      leadership.confirmLeadership(onConfirmed);
    }
  }

  @Override
  public long getLastCommandAppendMicros() {
    return log.getLastCommandAppendMicros();
  }

  @Override
  public long getUnappliedBytes() {
    return unappliedBytes;
  }

  @Override
  public void requestCheckpoint(Runnable onWritten) {
    checkpointer.requestCheckpoint(onWritten);
  }

  @Override
  public void discardState(String reason) {
    discardReason = reason;
  }

  @Override
  public void forkGroup(int childGroupId, StoreBatch childState) {
    // If a lost disk may have applied this entry, the child may have voted already and must
    // recover.
    long continuityId =
        replica.mayHaveAppliedOnLostDisk(appliedIndex) ? 0 : context.logStore.getContinuityId();
    // A child that is forked again after a loss must supersede what remains of the first.
    long term = LossEpochs.getFirstTerm(log.getPosition(appliedIndex).term());
    checkpointer.addFork(
        ReplicaRecord.createInitial(childGroupId, term, appliedMembership, continuityId)
            .withParent(
                new ForkPoint(replica.groupId, appliedIndex), replica.fencing.getIncarnations()),
        childState);
    Leadership leadership = replica.getLeadership();
    if (leadership != null) {
      // The child has no quorum until the followers learn that this entry has committed.
      leadership.sendHeartbeats();
    }
  }
}
