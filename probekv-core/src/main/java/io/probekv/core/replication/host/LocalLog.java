package io.probekv.core.replication.host;

import io.probekv.core.replication.format.EntryTypes;
import io.probekv.core.replication.state.RaftLog;
import io.probekv.core.replication.state.RecoveryStatus;
import io.probekv.protocol.cluster.Membership;
import io.probekv.protocol.peer.LogEntry;
import io.probekv.protocol.peer.LogPosition;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;

/** A read-only view of one replica's log, including the entries that may not be committed. */
public final class LocalLog {
  private static final int MAX_READ_BYTES = 1 << 20;

  private final Replica replica;
  private final RaftLog log;

  LocalLog(Replica replica) {
    this.replica = replica;
    log = replica.state.log();
  }

  public int getGroupId() {
    return replica.groupId;
  }

  public LogPosition getLastPosition() {
    return log.getLastPosition();
  }

  /** Returns the position of the state machine, which must exist. */
  public LogPosition getAppliedPosition() {
    return log.getPosition(replica.appliedState.getAppliedIndex());
  }

  public boolean hasEntry(LogPosition position) {
    return log.hasEntry(position.index(), position.term());
  }

  public Membership getMembership() {
    return log.getMembership();
  }

  public Membership getCommittedMembership() {
    return log.getCommittedMembership();
  }

  /** Returns whether the log provably has every entry that this server has acknowledged. */
  public boolean isProven() {
    RecoveryStatus status = replica.state.recoveryStatus();
    return !status.isRecovering() || status.hasOnlyMissedFork();
  }

  /**
   * Passes {@code onRead} the commands of the next entries after {@code start}, and the position of
   * the last of those entries. That is {@code start} if the next entry has been deleted. {@code
   * onRead} runs inside this call if the entries are cached.
   */
  public void readCommands(LogPosition start, BiConsumer<List<byte[]>, LogPosition> onRead) {
    List<LogEntry> cachedEntries = new ArrayList<>();
    for (LogEntry entry = log.findCachedEntry(start.index() + 1);
        entry != null;
        entry = log.findCachedEntry(start.index() + 1 + cachedEntries.size())) {
      cachedEntries.add(entry);
    }
    if (cachedEntries.isEmpty()) {
      log.readEntries(
          start.index() + 1,
          log.getLastIndex(),
          MAX_READ_BYTES,
          entries -> deliverCommands(start, entries, onRead));
    } else {
      deliverCommands(start, cachedEntries, onRead);
    }
  }

  private static void deliverCommands(
      LogPosition start, List<LogEntry> entries, BiConsumer<List<byte[]>, LogPosition> onRead) {
    onRead.accept(
        entries.stream()
            .filter(entry -> entry.type() == EntryTypes.COMMAND)
            .map(LogEntry::payload)
            .toList(),
        entries.isEmpty()
            ? start
            : new LogPosition(
                entries.get(entries.size() - 1).term(), start.index() + entries.size()));
  }
}
