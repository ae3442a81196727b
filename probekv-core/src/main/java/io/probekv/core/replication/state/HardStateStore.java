package io.probekv.core.replication.state;

import io.probekv.core.replication.format.HardState;
import io.probekv.core.storage.LogStore;

/** Holds one replica's current {@link HardState}, and writes each change to the log store. */
public final class HardStateStore {
  private final LogStore logStore;
  private final int groupId;
  private HardState hardState;

  HardStateStore(LogStore logStore, int groupId, HardState hardState) {
    this.logStore = logStore;
    this.groupId = groupId;
    this.hardState = hardState;
  }

  public HardState getHardState() {
    return hardState;
  }

  public long getTerm() {
    return hardState.term();
  }

  public int getVotedFor() {
    return hardState.votedFor();
  }

  /** Queues the write. The caller syncs the log before it tells anyone of a vote. */
  public void saveVote(long term, int candidateId) {
    saveHardState(hardState.withVote(term, candidateId));
  }

  /** Queues the write of a higher {@code ReplicaHistory.learnerVoteTerm}. */
  public void raiseLearnerVoteTerm(long term) {
    if (term > hardState.getHistory().learnerVoteTerm()) {
      saveHardState(hardState.withHistory(hardState.getHistory().withLearnerVoteTerm(term)));
    }
  }

  public void saveHardState(HardState next) {
    hardState = next;
    logStore.saveHardState(groupId, next.encode());
  }
}
