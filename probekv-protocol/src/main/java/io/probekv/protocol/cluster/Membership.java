package io.probekv.protocol.cluster;

import java.util.ArrayList;
import java.util.List;

/**
 * The servers that hold a group's replicas.
 *
 * @param index the log index of the entry that set this membership; 1 for the initial one
 * @param learners servers that receive the log but neither campaign nor count toward a quorum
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

  public int getQuorumSize() {
    return voters.size() / 2 + 1;
  }

  /** Returns the voters, then the learners. */
  public List<Integer> getMembers() {
    List<Integer> members = new ArrayList<>(voters);
    members.addAll(learners);
    return members;
  }
}
