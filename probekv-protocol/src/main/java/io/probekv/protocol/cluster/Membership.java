package io.probekv.protocol.cluster;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.IntToLongFunction;

/**
 * The servers that hold a group's replicas.
 *
 * <p>While a fourth voter replaces one of three, the membership is joint: the two voters that stay
 * are a quorum by themselves, as is any majority. See journal/decisions/joint-membership.md.
 *
 * @param index the log index of the entry that set this membership; 1 for the initial one
 * @param learners servers that receive the log but neither campaign nor count toward a quorum
 * @param stayingVoters the two voters that stay if the membership is joint, or all voters of a
 *     {@linkplain #isPromotionBarrier promotion barrier}; otherwise empty
 */
public record Membership(
    long index, List<Integer> voters, List<Integer> learners, List<Integer> stayingVoters) {
  /** What an empty replica knows. */
  public static final Membership UNKNOWN = new Membership(0, List.of(), List.of());

  /** Creates a membership that is not joint. */
  public Membership(long index, List<Integer> voters, List<Integer> learners) {
    this(index, voters, learners, List.of());
  }

  public Membership withIndex(long newIndex) {
    return new Membership(newIndex, voters, learners, stayingVoters);
  }

  public boolean isJoint() {
    return !stayingVoters.isEmpty();
  }

  /**
   * Returns whether the membership is joint although no voter leaves. Its quorums are the usual
   * majorities, but no learner is promoted until one of them has committed another membership. Only
   * release 1.1.0 created one.
   */
  public boolean isPromotionBarrier() {
    return isJoint() && stayingVoters.equals(voters);
  }

  public boolean isVoter(int serverId) {
    return voters.contains(serverId);
  }

  public boolean isLearner(int serverId) {
    return learners.contains(serverId);
  }

  public boolean isMember(int serverId) {
    return isVoter(serverId) || isLearner(serverId);
  }

  /** Returns the largest value that every voter of some quorum has reached, or 0 without voters. */
  public long getQuorumValue(IntToLongFunction getVoterValue) {
    if (voters.isEmpty()) {
      return 0;
    }
    long[] values = new long[voters.size()];
    for (int i = 0; i < values.length; i++) {
      values[i] = getVoterValue.applyAsLong(voters.get(i));
    }
    Arrays.sort(values);
    long majorityValue = values[values.length - getQuorumSize()];
    return isJoint()
        ? Math.max(
            majorityValue,
            Math.min(
                getVoterValue.applyAsLong(stayingVoters.get(0)),
                getVoterValue.applyAsLong(stayingVoters.get(1))))
        : majorityValue;
  }

  public boolean containsQuorum(Set<Integer> serverIds) {
    return getQuorumValue(voterId -> serverIds.contains(voterId) ? 1 : 0) == 1;
  }

  /** Returns the size of a majority. */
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
