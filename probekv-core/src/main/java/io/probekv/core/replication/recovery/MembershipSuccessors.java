package io.probekv.core.replication.recovery;

import io.probekv.protocol.cluster.Membership;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * The memberships that {@code MembershipChanger} can append after a given one. A successor takes
 * effect when it is appended, so its quorum can commit it without any other member's knowledge.
 * Later memberships need that commit, so one step covers them all.
 */
public final class MembershipSuccessors {
  private MembershipSuccessors() {}

  /** Returns whether {@code serverIds} include a quorum of {@code membership} or of a successor. */
  public static boolean containsAnyQuorum(Membership membership, Set<Integer> serverIds) {
    return membership.containsQuorum(serverIds)
        || listSuccessors(membership).stream()
            .anyMatch(successor -> successor.containsQuorum(serverIds));
  }

  /** Omits joint successors, whose additional quorum is also one of {@code membership}. */
  private static List<Membership> listSuccessors(Membership membership) {
    List<Membership> successors = new ArrayList<>();
    for (Integer memberId : membership.getMembers()) {
      List<Integer> voters = new ArrayList<>(membership.voters());
      if (membership.isLearner(memberId) && !membership.isJoint()) {
        voters.add(memberId);
      } else if (voters.size() > 2 && !membership.stayingVoters().contains(memberId)) {
        voters.remove(memberId);
      }
      successors.add(new Membership(membership.index(), voters, List.of()));
    }
    return successors;
  }
}
