package io.probekv.core.replication.state;

import io.probekv.core.replication.LossEpochs;
import io.probekv.core.replication.format.HardState;
import io.probekv.protocol.peer.Incarnation;
import io.probekv.protocol.peer.TermLeader;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * The leaders of a group's latest terms, as far as one replica knows them.
 *
 * <p>Logs are compared by term and index, which identify an entry only if each term has one leader.
 * Two leaders of one term are a <em>conflict</em>: some disk has forgotten a vote unnoticed, and
 * the replicas may differ. See journal/decisions/conflicting-leaders.md.
 */
public final class TermLeaders {
  private static final int MAX_COUNT = 16;
  private static final Comparator<TermLeader> NEWEST_FIRST =
      Comparator.comparingLong(TermLeader::term).reversed();

  private final HardStateStore hardStateStore;

  TermLeaders(HardStateStore hardStateStore) {
    this.hardStateStore = hardStateStore;
  }

  private List<TermLeader> getStoredLeaders() {
    return hardStateStore.getHardState().getHistory().termLeaders();
  }

  /** Returns the leaders since the last accepted loss, newest first. */
  public List<TermLeader> listLeaders() {
    return getStoredLeaders().stream().filter(this::isCurrentEpoch).toList();
  }

  private boolean isCurrentEpoch(TermLeader leader) {
    return LossEpochs.getEpoch(leader.term()) >= LossEpochs.getEpoch(hardStateStore.getTerm());
  }

  /** Returns a term with two leaders, or 0. */
  public long findConflictingTerm() {
    return findConflictingTerm(listLeaders());
  }

  private static long findConflictingTerm(List<TermLeader> sorted) {
    for (int index = 1; index < sorted.size(); index++) {
      if (sorted.get(index).term() == sorted.get(index - 1).term()) {
        return sorted.get(index).term();
      }
    }
    return 0;
  }

  /** Like {@link #mergeLeaders}, without an allocation if {@code leader} is the newest one. */
  public boolean recordLeader(long term, Incarnation leader) {
    List<TermLeader> stored = getStoredLeaders();
    boolean isKnown =
        !stored.isEmpty()
            && stored.get(0).term() == term
            && stored.get(0).serverId() == leader.serverId()
            && stored.get(0).continuityId() == leader.continuityId();
    return !isKnown && mergeLeaders(List.of(TermLeader.of(term, leader)));
  }

  /** Queues the write of {@code added}. Returns whether they reveal the first conflict. */
  public boolean mergeLeaders(List<TermLeader> added) {
    if (added.isEmpty() || findConflictingTerm() != 0) {
      return false;
    }
    List<TermLeader> merged =
        Stream.concat(getStoredLeaders().stream(), added.stream())
            .filter(this::isCurrentEpoch)
            .distinct()
            .sorted(NEWEST_FIRST)
            .toList();
    long conflictingTerm = findConflictingTerm(merged);
    List<TermLeader> kept =
        merged.stream()
            .filter(leader -> conflictingTerm == 0 || leader.term() == conflictingTerm)
            .limit(MAX_COUNT)
            .toList();
    if (!kept.equals(getStoredLeaders())) {
      HardState hardState = hardStateStore.getHardState();
      hardState = hardState.withHistory(hardState.getHistory().withTermLeaders(kept));
      hardStateStore.saveHardState(conflictingTerm == 0 ? hardState : hardState.withLostData());
    }
    return conflictingTerm != 0;
  }
}
