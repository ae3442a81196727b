package io.probekv.core.replication.exclusion;

import io.probekv.core.replication.state.Exclusions;
import io.probekv.core.replication.state.ReplicaState;
import io.probekv.protocol.peer.Exclusion;
import io.probekv.protocol.peer.Exclusion.Decision;
import io.probekv.protocol.peer.RaftMessage;
import io.probekv.protocol.peer.RaftMessage.RecoveryReply;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One recovery's use of exclusion records, and its repair of those on a disk that may be old. */
public final class ExclusionClaim {
  private final ReplicaState state;
  private final int serverId;
  private final Exclusions exclusions;

  /** The own records that a holder has listed. */
  private final Set<Long> adoptedIds = new HashSet<>();

  private final Map<Long, WitnessPoll> pollsById = new HashMap<>();

  public ExclusionClaim(ReplicaState state) {
    this.state = state;
    serverId = state.context().serverId;
    exclusions = state.exclusions();
  }

  /**
   * Precedes the recovery's first message. A disk that may be old may lack commits or hold a
   * revoked record, so no author may recover from it alone.
   */
  public void removeHeldRecords() {
    exclusions.removeRecords(this::isForThisHolder);
  }

  /** Binds this replica by the promises of its earlier disks that {@code reply} lists. */
  public void adoptRecords(RecoveryReply reply) {
    for (Exclusion record : reply.exclusions()) {
      if (record.authorId() == serverId) {
        exclusions.addRecord(record);
        adoptedIds.add(record.id());
      }
    }
  }

  /** Returns the own record of {@code membershipIndex} that the sender of {@code reply} holds. */
  private @Nullable Exclusion findUsableRecord(RecoveryReply reply, long membershipIndex) {
    if (reply.membership().index() != membershipIndex) {
      return null;
    }
    return reply.exclusions().stream()
        .filter(
            record -> record.authorId() == serverId && record.membershipIndex() == membershipIndex)
        .findAny()
        .orElse(null);
  }

  /**
   * Returns the polls that must succeed before {@code reply} suffices, or null if it never does.
   * They claim the own record, and revoke the sender's, which an earlier process of this server may
   * still hold. Otherwise the sender could later recover from that process alone.
   */
  private @Nullable List<WitnessPoll> findRequiredPolls(RecoveryReply reply, long membershipIndex) {
    Exclusion own = findUsableRecord(reply, membershipIndex);
    if (own == null) {
      return null;
    }
    return reply.exclusions().stream()
        .filter(record -> record.equals(own) ? !own.witnesses().isEmpty() : isForThisHolder(record))
        .map(
            record ->
                pollsById.computeIfAbsent(
                    record.id(),
                    id ->
                        new WitnessPoll(
                            state,
                            record,
                            isForThisHolder(record) ? Decision.REVOKED : Decision.CLAIMED)))
        .toList();
  }

  private boolean isForThisHolder(Exclusion record) {
    return record.holderId() == serverId;
  }

  /** Asks the witnesses for the decisions that make {@code reply} sufficient. */
  public void requestDecisions(RecoveryReply reply, long membershipIndex) {
    List<WitnessPoll> polls = findRequiredPolls(reply, membershipIndex);
    if (polls != null) {
      polls.forEach(WitnessPoll::sendRequests);
    }
  }

  public void handleWitnessReply(int from, RaftMessage.WitnessReply reply) {
    pollsById.values().forEach(poll -> poll.handleReply(from, reply));
  }

  /**
   * Returns whether the sender of {@code reply} was in every quorum of this replica's earlier
   * disks, since it had caught up with them. No other member's reply is then needed.
   */
  public boolean isSufficient(RecoveryReply reply, long membershipIndex) {
    List<WitnessPoll> polls = findRequiredPolls(reply, membershipIndex);
    return polls != null && polls.stream().allMatch(WitnessPoll::hasMajority);
  }

  /** Precedes the end of the recovery. An own record that nobody lists ends with its membership. */
  public void removeObsoleteRecords(long membershipIndex) {
    exclusions.removeRecords(
        record -> record.membershipIndex() < membershipIndex && !adoptedIds.contains(record.id()));
  }
}
