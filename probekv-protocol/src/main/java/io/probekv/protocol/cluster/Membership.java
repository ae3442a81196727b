package io.probekv.protocol.cluster;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * The servers that hold a group's replicas.
 *
 * <p>While a fourth voter replaces one of three, the membership is joint: the two voters that stay
 * are a quorum by themselves, as is any majority. See journal/joint-membership.md.
 *
 * @param index the log index of the entry that set this membership; 1 for the initial one
 * @param voters if the membership is joint, the two that stay, the outgoing one and the new one, in
 *     that order
 * @param learners servers that receive the log but neither campaign nor count toward a quorum. A
 *     joint membership also lists its outgoing voter here.
 */
public record Membership(long index, List<Integer> voters, List<Integer> learners) {
  /** What an empty replica knows. */
  public static final Membership UNKNOWN = new Membership(0, List.of(), List.of());

  public boolean isVoter(int serverId) {
    return voters.contains(serverId);
  }

  public boolean isMember(int serverId) {
    return voters.contains(serverId) || learners.contains(serverId);
  }

  public boolean isLearner(int serverId) {
    return learners.contains(serverId) && !isVoter(serverId);
  }

  /** Returns the members that are not voters. */
  public List<Integer> listNonVoters() {
    return learners.stream().filter(this::isLearner).toList();
  }

  /** Returns the two voters that stay, or an empty list if the membership is not joint. */
  public List<Integer> listStayingVoters() {
    return voters.size() == 4 && learners.contains(voters.get(2))
        ? voters.subList(0, 2)
        : List.of();
  }

  /** Returns whether {@code serverIds} include a quorum. */
  public boolean containsQuorum(Set<Integer> serverIds) {
    List<Integer> stayingVoters = listStayingVoters();
    return voters.stream().filter(serverIds::contains).count() >= getQuorumSize()
        || (!stayingVoters.isEmpty() && serverIds.containsAll(stayingVoters));
  }

  /** Returns the size of a majority. */
  public int getQuorumSize() {
    return voters.size() / 2 + 1;
  }

  /** Returns the voters, then the learners. */
  public List<Integer> getMembers() {
    List<Integer> members = new ArrayList<>(voters);
    members.addAll(listNonVoters());
    return members;
  }
}
