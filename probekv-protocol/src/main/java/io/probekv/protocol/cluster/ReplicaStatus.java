package io.probekv.protocol.cluster;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One replica's view of its group.
 *
 * @param leaderId 0 if unknown
 * @param membership the newest membership in the log, which may not be committed
 * @param followers the progress of every other member, on a leader only
 * @param waitReason why the replica cannot take full part in its group, or the empty string
 * @param possibleLoss what the members have lost, if the replica waits for {@code accept-loss};
 *     otherwise null
 */
public record ReplicaStatus(
    int groupId,
    int serverId,
    Role role,
    long term,
    int leaderId,
    Membership membership,
    Membership committedMembership,
    long lastIndex,
    long commitIndex,
    long appliedIndex,
    List<Follower> followers,
    String waitReason,
    @Nullable String possibleLoss) {
  /** The server ids follow it in the {@code waitReason} of a replica that serves no request. */
  public static final String CLOCK_WAIT_REASON = "waiting for the cluster's time from servers ";

  public boolean isWaitingForClock() {
    return waitReason.contains(CLOCK_WAIT_REASON);
  }

  /** Returns a copy whose {@code waitReason} ends with {@code reason}. */
  public ReplicaStatus appendWaitReason(String reason) {
    return new ReplicaStatus(
        groupId,
        serverId,
        role,
        term,
        leaderId,
        membership,
        committedMembership,
        lastIndex,
        commitIndex,
        appliedIndex,
        followers,
        waitReason.isEmpty() ? reason : waitReason + "; " + reason,
        possibleLoss);
  }

  /** What a replica is doing. */
  public enum Role {
    RECOVERING,
    LEARNER,
    FOLLOWER,
    CANDIDATE,
    LEADER
  }

  /**
   * A leader's view of another member.
   *
   * @param lagEntries how many committed entries the member has not yet acknowledged
   * @param replyAgeMs the time since its last reply
   * @param isCaughtUp whether it is responsive, recovered and current enough to vote or to lead
   */
  public record Follower(
      int serverId,
      long lagEntries,
      long replyAgeMs,
      boolean isRecovering,
      boolean isReceivingSnapshot,
      boolean isCaughtUp) {}
}
