package io.probekv.sim.raft;

import io.probekv.protocol.peer.LogEntry;
import io.probekv.protocol.peer.LogPosition;
import io.probekv.protocol.peer.RaftMessage;
import io.probekv.sim.SimNetwork;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/** Checks Raft's safety properties on the appends that cross a simulated network. */
public final class RaftInvariants {
  private record GroupTerm(int groupId, long term) {}

  private record GroupIndex(int groupId, long index) {}

  private record EntryId(int groupId, long index, long term) {}

  private record EntryDigest(long previousTerm, int type, int payloadHash) {}

  private record Commit(long entryTerm, long leaderTerm) {}

  private final Map<GroupTerm, Integer> leaders = new HashMap<>();
  private final Map<EntryId, EntryDigest> entries = new HashMap<>();
  private final Map<GroupIndex, Commit> commits = new HashMap<>();

  private RaftInvariants() {}

  /** Fails the simulation at the first message on {@code network} that violates a property. */
  public static void watchNetwork(SimNetwork network) {
    RaftInvariants invariants = new RaftInvariants();
    network.addFilter(
        envelope -> {
          if (envelope.message() instanceof RaftMessage.Append append) {
            invariants.checkAppend(envelope.from(), append);
          }
          return true;
        });
  }

  private void checkAppend(int senderId, RaftMessage.Append append) {
    checkElectionSafety(senderId, append);
    LogPosition position = append.previous();
    checkLeaderCompleteness(append, position);
    for (LogEntry entry : append.entries()) {
      checkUnique(
          "log matching",
          entries,
          new EntryId(append.groupId(), position.index() + 1, entry.term()),
          new EntryDigest(position.term(), entry.type(), Arrays.hashCode(entry.payload())));
      position = new LogPosition(entry.term(), position.index() + 1);
      checkLeaderCompleteness(append, position);
    }
  }

  private void checkElectionSafety(int senderId, RaftMessage.Append append) {
    if (append.header().catchUpId() == 0) {
      checkUnique(
          "election safety",
          leaders,
          new GroupTerm(append.groupId(), append.header().term()),
          senderId);
    }
  }

  private void checkLeaderCompleteness(RaftMessage.Append append, LogPosition position) {
    if (append.header().catchUpId() != 0) {
      return;
    }
    GroupIndex key = new GroupIndex(append.groupId(), position.index());
    Commit commit = commits.get(key);
    boolean isCommitted = position.index() <= append.commitIndex();
    if (commit == null && isCommitted) {
      commits.put(key, new Commit(position.term(), append.header().term()));
    } else if (commit != null
        && commit.entryTerm() != position.term()
        && (isCommitted || append.header().term() >= commit.leaderTerm())) {
      throw new AssertionError(
          "leader completeness: " + key + " has " + commit + ", contradicted by " + append);
    }
  }

  private static <K, V> void checkUnique(String property, Map<K, V> observed, K key, V value) {
    V previous = observed.putIfAbsent(key, value);
    if (previous != null && !previous.equals(value)) {
      throw new AssertionError(property + ": " + key + " has both " + previous + " and " + value);
    }
  }
}
