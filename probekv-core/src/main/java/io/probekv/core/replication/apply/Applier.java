package io.probekv.core.replication.apply;

import io.probekv.core.replication.ForkIncarnations;
import io.probekv.core.replication.LossEpochs;
import io.probekv.core.replication.ReplicatedLog;
import io.probekv.core.replication.StateMachine;
import io.probekv.core.replication.context.HostContext;
import io.probekv.core.replication.context.Timeouts;
import io.probekv.core.replication.format.EntryTypes;
import io.probekv.core.replication.format.ReplicaRecord;
import io.probekv.core.replication.state.HardStateStore;
import io.probekv.core.replication.state.IncarnationFencing;
import io.probekv.core.replication.state.LeaderTracker;
import io.probekv.core.replication.state.RaftLog;
import io.probekv.core.replication.state.RecoveryStatus;
import io.probekv.core.replication.state.ReplicaState;
import io.probekv.core.storage.KeyRange;
import io.probekv.core.storage.StoreBatch;
import io.probekv.protocol.cluster.Membership;
import io.probekv.protocol.peer.Incarnation;
import io.probekv.protocol.peer.LogEntry;
import io.probekv.protocol.peer.RaftMessage.ForkPoint;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs one {@link StateMachine} instance: feeds it committed commands and serves its requests. */
public final class Applier implements ReplicatedLog {
  /** Bounds one step of a backlog, so that a replica that catches up does not starve its loop. */
  private static final int STEP_BYTES = 256 << 10;

  private static final int MAX_LOOKAHEAD_ENTRIES = 256;

  /** Well below the backlog at which a replica reports that it is slow. */
  private static final int MAX_DEFERRED_ENTRIES = 64;

  /** The leader's half of the {@link ReplicatedLog}. */
  public interface Proposer {
    /** Returns the index of the new entry. */
    long appendCommand(byte[] command);

    void confirmLeadership(Runnable onConfirmed);

    long getIndexOnAllMembers();

    boolean areAllVotersStreaming();
  }

  private final HostContext context;
  private final int groupId;
  private final RaftLog log;
  private final HardStateStore hardStateStore;
  private final RecoveryStatus recoveryStatus;
  private final IncarnationFencing fencing;
  private final LeaderTracker leaderTracker;
  private final ApplyListener listener;
  private final Checkpointer checkpointer;
  private final StateMachine stateMachine;
  private long appliedIndex;
  private Membership appliedMembership;
  private long unappliedBytes;

  /** The state machine's ranges, which it has already reduced when it calls {@link #forkGroup}. */
  private List<KeyRange> keyRanges;

  /** Committed entries that were read from the disk, from {@code firstStoredIndex} on. */
  private List<LogEntry> storedEntries = List.of();

  private long firstStoredIndex;

  /** The last entry that waited for a load. It waits only once. */
  private long loadedIndex;

  private long lookaheadIndex;
  private long nextApplyMs;

  /** Non-null while the state machine has been told that it leads. */
  private @Nullable Proposer proposer;

  private @Nullable String discardReason;
  private boolean isStepPending;
  private boolean isClosed;

  Applier(ReplicaState state, ApplyListener listener) {
    context = state.context();
    groupId = state.groupId();
    log = state.log();
    hardStateStore = state.hardStateStore();
    recoveryStatus = state.recoveryStatus();
    fencing = state.fencing();
    leaderTracker = state.leaderTracker();
    this.listener = listener;
    ReplicaRecord record = state.storedState().getRecord();
    appliedIndex = record.applied().index();
    appliedMembership = record.membership();
    checkpointer = new Checkpointer(state, listener, this);
    stateMachine = context.factory.openStateMachine(groupId, this);
    keyRanges = stateMachine.getKeyRanges();
  }

  public StateMachine getStateMachine() {
    return stateMachine;
  }

  public long getAppliedIndex() {
    return appliedIndex;
  }

  Membership getAppliedMembership() {
    return appliedMembership;
  }

  /** Returns whether the state machine has been told that it leads. */
  public boolean isServing() {
    return proposer != null;
  }

  boolean isCheckpointStalled() {
    return checkpointer.isStalled();
  }

  public long getCheckpointWriteAgeMs() {
    return checkpointer.getWriteAgeMs();
  }

  boolean isClosed() {
    return isClosed;
  }

  public void tick() {
    checkpointer.tick();
    applyCommittedEntries();
  }

  /** Applies a follower's committed entries, or leaves them to a later call or the next tick. */
  public void applyEntriesIfDue() {
    long nowMs = context.loop.getMonotonicMs();
    long entryCount = log.getCommitIndex() - appliedIndex;
    if (entryCount >= (nowMs >= nextApplyMs ? 1 : MAX_DEFERRED_ENTRIES)) {
      nextApplyMs = nowMs + Timeouts.FOLLOWER_APPLY_MS;
      applyCommittedEntries();
    }
  }

  public void applyCommittedEntries() {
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
      listener.onEntriesApplied();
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
          "the log lacks unapplied entry " + (appliedIndex + 1) + " of group " + groupId);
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
      if (isServing()) {
        unappliedBytes -= entry.payload().length;
      }
      stateMachine.applyCommand(appliedIndex, entry.payload());
      if (discardReason != null) {
        listener.onStateRejected(discardReason);
      }
    } else if (membership != null) {
      appliedMembership = membership;
      // Only the store proves that the change committed. Without it, recovery waits for removed
      // members too.
      checkpointer.requestDurableCheckpoint();
      context.notifyListener(
          hostListener -> hostListener.onMembershipCommitted(groupId, membership));
    }
  }

  public void startServing(Proposer leader) {
    proposer = leader;
    leaderTracker.endTransfer();
    stateMachine.onLeadershipGained();
  }

  public void stopServing() {
    if (isServing()) {
      proposer = null;
      unappliedBytes = 0;
      stateMachine.onLeadershipLost();
    }
  }

  void close() {
    stopServing();
    isClosed = true;
    log.setReleasePending(false);
    stateMachine.close();
  }

  @Override
  public long getTerm() {
    return hardStateStore.getTerm();
  }

  @Override
  public int getLeaderId() {
    return leaderTracker.getEffectiveLeaderId();
  }

  @Override
  public boolean isTransferring() {
    return leaderTracker.isTransferring();
  }

  @Override
  public long propose(byte[] command) {
    if (proposer == null) {
      throw new IllegalStateException(
          "server " + context.serverId + " does not lead group " + groupId);
    }
    unappliedBytes += command.length;
    return proposer.appendCommand(command);
  }

  @Override
  public void confirmLeadership(Runnable onConfirmed) {
    if (proposer != null) {
      proposer.confirmLeadership(onConfirmed);
    }
  }

  @Override
  public long getIndexOnAllMembers() {
    return proposer == null ? 0 : proposer.getIndexOnAllMembers();
  }

  @Override
  public boolean areAllVotersStreaming() {
    return proposer != null && proposer.areAllVotersStreaming();
  }

  @Override
  public long getAppliedTerm() {
    return log.getPosition(appliedIndex).term();
  }

  @Override
  public long getLastCommandAppendMicros() {
    return log.getLastCommandAppendMicros();
  }

  @Override
  public boolean isLogFull() {
    return context.logStore.isFull();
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
  public ForkIncarnations getForkIncarnations() {
    return new ForkIncarnations(fencing.getIncarnations());
  }

  @Override
  public void forkGroup(
      int childGroupId, StoreBatch childState, @Nullable ForkIncarnations incarnations) {
    List<KeyRange> previousRanges = keyRanges;
    keyRanges = stateMachine.getKeyRanges();
    if (childGroupId == NO_CHILD) {
      checkpointer.addDeletion(
          IntStream.range(0, keyRanges.size())
              .mapToObj(index -> previousRanges.get(index).withMinStart(keyRanges.get(index).end()))
              .filter(range -> !range.isEmpty())
              .toList());
      return;
    }
    // If a lost disk may have applied this entry, the child may have voted already and must
    // recover.
    long continuityId =
        recoveryStatus.mayHaveAppliedOnLostDisk(appliedIndex)
            ? 0
            : context.logStore.getContinuityId();
    // A child that is forked again after a loss must supersede what remains of the first.
    ForkPoint point = recoveryStatus.createChildForkPoint(log.getPosition(appliedIndex));
    long term = LossEpochs.getFirstTerm(point.term());
    checkpointer.addFork(
        ReplicaRecord.createInitial(childGroupId, term, appliedMembership, continuityId)
            .withParent(point, listInheritedIncarnations(incarnations)),
        childState);
    listener.onForkApplied();
  }

  /** The proposer may lack this server's claim, if that did not wait for it. */
  private List<Incarnation> listInheritedIncarnations(@Nullable ForkIncarnations proposed) {
    if (proposed == null) {
      return fencing.getIncarnations();
    }
    return Stream.concat(
            fencing.getIncarnations().stream().filter(own -> own.serverId() == context.serverId),
            proposed.incarnations().stream())
        .toList();
  }
}
