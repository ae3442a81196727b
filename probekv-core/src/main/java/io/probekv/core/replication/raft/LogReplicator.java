package io.probekv.core.replication.raft;

import io.probekv.core.replication.context.HostContext;
import io.probekv.core.replication.state.HardStateStore;
import io.probekv.core.replication.state.RaftLog;
import io.probekv.core.replication.state.ReplicaState;
import io.probekv.core.replication.stream.LogSender;
import io.probekv.core.replication.stream.StreamSource;
import io.probekv.protocol.peer.LogEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A leader's streams to its followers, and the progress of their quorum. */
final class LogReplicator {
  private final HostContext context;
  private final RaftLog log;
  private final HardStateStore hardStateStore;
  private final StreamSource source;
  private final long firstIndex;
  private final List<LogSender> senders = new ArrayList<>();
  private final AppendScheduler scheduler;
  final LeaderQuiescence quiescence;

  LogReplicator(ReplicaState state, StreamSource source) {
    context = state.context();
    log = state.log();
    hardStateStore = state.hardStateStore();
    this.source = source;
    firstIndex = log.getLastIndex() + 1;
    scheduler = new AppendScheduler(state, senders);
    quiescence = new LeaderQuiescence(state, senders);
    for (int memberId : log.getMembership().getMembers()) {
      if (memberId != context.serverId) {
        addSender(memberId);
      }
    }
  }

  void addSender(int serverId) {
    senders.add(new LogSender(source, serverId, 0));
  }

  void removeSender(LogSender sender) {
    sender.close();
    senders.remove(sender);
  }

  Stream<LogSender> streamSenders() {
    return senders.stream();
  }

  void tick() {
    scheduler.tick();
    senders.forEach(LogSender::tick);
  }

  long getReplicatedIndex() {
    long index = Long.MAX_VALUE;
    for (LogSender sender : senders) {
      if (!sender.isProbing()) {
        index = Math.min(index, sender.getMatchIndex());
      }
    }
    return index;
  }

  @Nullable LogSender findSender(int serverId) {
    for (LogSender sender : senders) {
      if (sender.peerId == serverId) {
        return sender;
      }
    }
    return null;
  }

  long appendEntry(int type, byte[] payload) {
    quiescence.recordActivity();
    log.appendEntries(
        log.getLastIndex() + 1, List.of(new LogEntry(hardStateStore.getTerm(), type, payload)));
    scheduler.sendEntry(payload.length);
    return log.getLastIndex();
  }

  void sendHeartbeats() {
    senders.forEach(LogSender::sendHeartbeat);
  }

  void sendConfirmation(long sequence) {
    quiescence.recordActivity();
    scheduler.sendConfirmation(sequence);
  }

  void serveAllFollowers() {
    scheduler.serveAllFollowers();
  }

  void advanceCommitIndex() {
    long index = getQuorumValue(log.getDurableIndex(), LogSender::getCountedIndex);
    // Counting replicas commits only entries of the leader's own term.
    if (index >= firstIndex) {
      log.advanceCommitIndex(index);
    }
    scheduler.recordProgress(getConfirmedSequence());
  }

  long getQuorumReplyAgeMs() {
    return context.getNowMs() - getQuorumValue(context.getNowMs(), LogSender::getLastReplyAtMs);
  }

  long getConfirmedSequence() {
    return getQuorumValue(Long.MAX_VALUE, LogSender::getAcknowledgedSequence);
  }

  /**
   * Returns the largest value that a quorum of voters has reached. The leader is always a voter.
   */
  private long getQuorumValue(long ownValue, ToLongFunction<LogSender> getValue) {
    return log.getMembership()
        .getQuorumValue(voterId -> getVoterValue(voterId, ownValue, getValue));
  }

  private long getVoterValue(int voterId, long ownValue, ToLongFunction<LogSender> getValue) {
    if (voterId == context.serverId) {
      return ownValue;
    }
    LogSender sender = Objects.requireNonNull(findSender(voterId));
    return sender.isRecovering() ? 0 : getValue.applyAsLong(sender);
  }

  void close() {
    scheduler.close();
    senders.forEach(LogSender::close);
  }
}
