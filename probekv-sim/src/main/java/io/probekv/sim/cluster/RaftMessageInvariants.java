package io.probekv.sim.cluster;

import io.probekv.protocol.peer.LogEntry;
import io.probekv.protocol.peer.LogPosition;
import io.probekv.protocol.peer.RaftMessage;
import io.probekv.sim.Envelope;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * A network filter that checks Raft's safety properties from the appends that leaders send. It
 * drops nothing.
 */
public final class RaftMessageInvariants implements Predicate<Envelope> {
  private record KnownEntry(long previousTerm, int type, int payloadHash) {}

  private static final class Group {
    long firstTerm;
    final Map<Long, Integer> leadersByTerm = new HashMap<>();
    final Map<LogPosition, KnownEntry> entries = new HashMap<>();
    final Long2LongOpenHashMap committedTermsByIndex = new Long2LongOpenHashMap();

    /** The last position that the leader of each term announced as committed. */
    final TreeMap<Long, LogPosition> commitsByLeaderTerm = new TreeMap<>();
  }

  private final Int2ObjectOpenHashMap<Group> groups = new Int2ObjectOpenHashMap<>();
  private boolean allowsLostLogLeaders;

  /** Ignores the leaders of terms before a resumption, which an isolated lost majority elects. */
  public void allowLostLogLeaders() {
    allowsLostLogLeaders = true;
  }

  /** Allows the loss of what {@code groupId} has committed, before it resumes in {@code term}. */
  public void resumeGroup(int groupId, long term) {
    Group group = groups.computeIfAbsent(groupId, unused -> new Group());
    group.firstTerm = term;
    group.committedTermsByIndex.clear();
    group.commitsByLeaderTerm.clear();
  }

  @Override
  public boolean test(Envelope envelope) {
    if (envelope.message() instanceof RaftMessage.Append append) {
      Group group = groups.computeIfAbsent(append.groupId(), unused -> new Group());
      LogPosition last = checkLogMatching(group, append, envelope);
      boolean isExempt = allowsLostLogLeaders && append.header().term() < group.firstTerm;
      if (append.header().catchUpId() == 0 && !isExempt) {
        checkLeader(group, append, envelope);
        checkCommit(group, append, last, envelope);
      }
    }
    return true;
  }

  private static LogPosition checkLogMatching(
      Group group, RaftMessage.Append append, Envelope envelope) {
    LogPosition position = append.previous();
    for (LogEntry entry : append.entries()) {
      KnownEntry sent =
          new KnownEntry(position.term(), entry.type(), Arrays.hashCode(entry.payload()));
      position = new LogPosition(entry.term(), position.index() + 1);
      KnownEntry earlier = group.entries.putIfAbsent(position, sent);
      if (earlier != null && !earlier.equals(sent)) {
        throw new AssertionError(
            "log matching: " + position + " differs from an earlier copy in " + envelope);
      }
    }
    return position;
  }

  private static void checkLeader(Group group, RaftMessage.Append append, Envelope envelope) {
    Integer leaderId = group.leadersByTerm.putIfAbsent(append.header().term(), envelope.from());
    if (leaderId != null && leaderId != envelope.from()) {
      throw new AssertionError(
          "election safety: server " + leaderId + " also led the term of " + envelope);
    }
    if (leaderId == null) {
      // A leader's first append follows the log that it was elected with.
      for (LogPosition committed :
          group.commitsByLeaderTerm.headMap(append.header().term()).values()) {
        if (append.previous().isBefore(committed)) {
          throw new AssertionError(
              "leader completeness: committed " + committed + " is missing in " + envelope);
        }
      }
    }
  }

  /**
   * Follows the leader's log backwards from {@code last} until it meets an entry that is known to
   * be committed.
   */
  private static void checkCommit(
      Group group, RaftMessage.Append append, LogPosition last, Envelope envelope) {
    LogPosition position = last;
    for (KnownEntry entry = group.entries.get(position);
        entry != null;
        entry = group.entries.get(position)) {
      if (position.index() <= append.commitIndex()) {
        long committedTerm = group.committedTermsByIndex.put(position.index(), position.term());
        if (committedTerm == position.term()) {
          return;
        }
        if (committedTerm != 0) {
          throw new AssertionError(
              "state machine safety: "
                  + position
                  + " replaces a committed entry of term "
                  + committedTerm
                  + " in "
                  + envelope);
        }
        group.commitsByLeaderTerm.merge(
            append.header().term(), position, (left, right) -> left.isBefore(right) ? right : left);
      }
      position = new LogPosition(entry.previousTerm(), position.index() - 1);
    }
  }
}
