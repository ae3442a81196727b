package io.probekv.protocol.peer;

import io.probekv.protocol.cluster.Membership;
import io.probekv.protocol.cluster.ShardInfo;
import io.probekv.protocol.wire.ClusterVersions;
import io.probekv.protocol.wire.Fixed;
import io.probekv.protocol.wire.Since;
import io.probekv.protocol.wire.Tag;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A message between replicas of one group. Tags 0 to 39. */
public sealed interface RaftMessage extends PeerMessage {
  int groupId();

  @Override
  default int getRoutingKey() {
    return groupId();
  }

  /** A message that says that its receiver is a member, so it creates a missing replica. */
  interface ToMember {
    /**
     * Returns the index of a membership that includes the receiver, or 0 if the sender has only a
     * hint.
     */
    long membershipIndex();
  }

  /** A message that counts only if no later incarnation has replaced its sender. */
  interface FromIncarnation {
    /** Returns null if the sender is the tombstone of a removed replica. */
    @Nullable Incarnation sender();
  }

  /** A message of the stream that copies one replica's log or snapshot to another. */
  interface StreamMessage {
    Header header();
  }

  /** A reply within a stream. It repeats the header of the newest request that it answers. */
  interface StreamReply extends StreamMessage {}

  /**
   * Identifies a request of a stream.
   *
   * @param catchUpId 0 if the sender leads in {@code term}; otherwise the id from a {@link
   *     CatchUpRequest}
   * @param sequence increases with every request of the sending replica
   */
  record Header(long term, long catchUpId, long sequence) {}

  /** How far a leader may rely on a follower. */
  enum Condition {
    HEALTHY,
    /** It counts toward a quorum, but should not lead. */
    IMPAIRED,
    /** It counts toward no quorum. */
    RECOVERING
  }

  /** What a replica knows about writes that its disk has lost. */
  enum DiskState {
    /** Nothing shows a loss, although after a reboot nothing excludes one. */
    INTACT,
    /** The replica was created on this disk, but may have existed on an earlier one. */
    RECREATED,
    /** The disk is provably old, or another process has used its identity. */
    OUTDATED
  }

  /**
   * The entry of the parent group's log that created a group.
   *
   * @param ancestors the forks that created the parent and its nearest ancestors, newest first
   */
  record ForkPoint(
      int parentGroupId,
      long index,
      @Since(value = ClusterVersions.SECOND, ignorable = true) long term,
      @Since(value = ClusterVersions.SECOND, section = 3, ignorable = true) List<Fork> ancestors) {
    /** Returns this fork, followed by the {@code ancestors}. */
    public Stream<Fork> streamForks() {
      return Stream.concat(Stream.of(new Fork(parentGroupId, index, term)), ancestors.stream());
    }
  }

  /** A {@link ForkPoint} without its ancestors. */
  record Fork(int parentGroupId, long index, long term) {}

  /** Store keys from {@code start} (inclusive) to {@code end} (exclusive). */
  record SnapshotRange(byte[] start, byte[] end) {}

  /** A part of the reserved {@link CopyQuery}. */
  record Restoration(LogPosition position, Membership membership) {}

  /** Tells the target of a leadership transfer to campaign at once. */
  @Tag(0)
  record TimeoutNow(int groupId, long term) implements RaftMessage {}

  /**
   * Carries the entries after {@code previous}. Without entries it is a heartbeat, answered without
   * an fsync.
   *
   * @param incarnations those that the sender knows and the receiver may lack
   * @param termLeaders those that the sender knows, until the receiver has accepted an append
   */
  @Tag(1)
  record Append(
      int groupId,
      Incarnation sender,
      Header header,
      long membershipIndex,
      LogPosition previous,
      List<LogEntry> entries,
      long commitIndex,
      int roundTripMs,
      List<Incarnation> incarnations,
      @Since(value = ClusterVersions.FOURTH, ignorable = true) List<TermLeader> termLeaders)
      implements RaftMessage, FromIncarnation, ToMember, StreamMessage {}

  /**
   * The receiver's log durably matches the sender's up to {@code matchIndex}.
   *
   * @param isRefusingEntries the receiver has dropped entries, and still has no room for them
   * @param requiresLeaderSync an {@link Exclusion} binds a receiver of release 1.2.0, so {@code
   *     matchIndex} counts only as far as the leader has synced its own log
   */
  @Tag(2)
  record AppendAccepted(
      int groupId,
      Incarnation sender,
      Header header,
      long matchIndex,
      Condition condition,
      @Since(value = ClusterVersions.SECOND, ignorable = true) boolean isRefusingEntries,
      @Since(ClusterVersions.THIRD) boolean requiresLeaderSync)
      implements RaftMessage, FromIncarnation, StreamReply {
    public AppendAccepted(
        int groupId,
        Incarnation sender,
        Header header,
        long matchIndex,
        Condition condition,
        boolean isRefusingEntries) {
      this(groupId, sender, header, matchIndex, condition, isRefusingEntries, false);
    }
  }

  /** No entry after {@code hint} can match. An empty hint asks for a snapshot. */
  @Tag(3)
  record AppendRejected(
      int groupId, Incarnation sender, Header header, LogPosition hint, Condition condition)
      implements RaftMessage, FromIncarnation, StreamReply {}

  /**
   * Asks for a vote in {@code term}. A pre-vote names the next term and changes nothing on the
   * receiver.
   */
  @Tag(4)
  record VoteRequest(
      int groupId,
      Incarnation sender,
      long term,
      @Fixed long electionId,
      boolean isPreVote,
      LogPosition lastPosition,
      long membershipIndex)
      implements RaftMessage, FromIncarnation, ToMember {}

  /** Answers a {@link VoteRequest}; {@code term} and {@code incarnations} are the voter's own. */
  @Tag(5)
  record VoteReply(
      int groupId,
      Incarnation sender,
      long term,
      @Fixed long electionId,
      boolean isGranted,
      @Since(value = ClusterVersions.SECOND, ignorable = true) List<Incarnation> incarnations)
      implements RaftMessage, FromIncarnation {}

  /**
   * Asks for the receiver's position, fences the sender's earlier incarnations, and voids their
   * acknowledgements and votes.
   */
  @Tag(6)
  record RecoveryRequest(
      int groupId,
      Incarnation sender,
      @Fixed long nonce,
      long membershipIndex,
      @Since(value = ClusterVersions.SECOND, ignorable = true) long term,
      @Since(value = ClusterVersions.FOURTH, ignorable = true) List<TermLeader> termLeaders)
      implements RaftMessage, FromIncarnation, ToMember {}

  /**
   * Answers a {@link RecoveryRequest}, once the requester's incarnation is durably recorded.
   *
   * @param lastPosition includes entries that are not yet durable
   * @param isConfirmedLearner whether a leader, confirmed by a quorum after the request, states
   *     that the asker is only a learner, and that its incarnation is committed
   * @param learnerVoteTerm the last term in which the sender may have voted for a learner, or 0
   * @param exclusions the sender's records that the asker has authored or is the holder of
   */
  @Tag(7)
  record RecoveryReply(
      int groupId,
      @Nullable Incarnation sender,
      @Fixed long nonce,
      long term,
      LogPosition lastPosition,
      boolean hasState,
      DiskState diskState,
      List<Incarnation> incarnations,
      @Nullable ForkPoint forkPoint,
      Membership committedMembership,
      Membership membership,
      boolean isConfirmedLearner,
      @Since(value = ClusterVersions.SECOND, section = 3, ignorable = true) long learnerVoteTerm,
      @Since(ClusterVersions.THIRD) List<Exclusion> exclusions)
      implements RaftMessage, FromIncarnation {}

  /**
   * Asks a member whose log has reached {@code target} to stream it to a recovering replica that
   * hears no leader.
   */
  @Tag(8)
  record CatchUpRequest(int groupId, long catchUpId, LogPosition target) implements RaftMessage {}

  /**
   * Starts the transfer of the state as of {@code position}, with the sender's known incarnations.
   */
  @Tag(9)
  record SnapshotOffer(
      int groupId,
      Header header,
      LogPosition position,
      Membership membership,
      List<SnapshotRange> ranges,
      List<Incarnation> incarnations)
      implements RaftMessage, StreamMessage {}

  /**
   * Carries length-prefixed keys and values. Its header equals the offer's.
   *
   * @param chunkIndex negative in a probe, which has no data and only asks for a reply
   * @param isContinued {@code data} can be parsed only together with the next chunk's
   */
  @Tag(10)
  record SnapshotChunk(
      int groupId,
      Header header,
      long chunkIndex,
      @Fixed long installationId,
      byte[] data,
      boolean isLast,
      @Since(ClusterVersions.SECOND) boolean isContinued)
      implements RaftMessage, StreamMessage {}

  /**
   * Acknowledges an offer or chunks. A replayed offer gets a new {@code installationId}, which the
   * earlier chunks lack. {@code hasEnded} means that the snapshot is installed, refused or unknown.
   *
   * @param probeIndex the {@code chunkIndex} of the probe that this answers, or 0
   * @param receivedChunkCount the consecutive chunks that have arrived, written or not
   */
  @Tag(11)
  record SnapshotReply(
      int groupId,
      Header header,
      @Fixed long installationId,
      long writtenChunkCount,
      boolean hasEnded,
      @Since(value = ClusterVersions.SECOND, ignorable = true) long probeIndex,
      @Since(value = ClusterVersions.SECOND, ignorable = true) long receivedChunkCount)
      implements RaftMessage, StreamReply {}

  /**
   * Sent by a replica that hears no leader and cannot campaign, to learn whether it was removed. It
   * also recreates lost replicas if only a learner has survived.
   */
  @Tag(12)
  record MembershipCheck(int groupId, long membershipIndex) implements RaftMessage, ToMember {}

  /** Reserved: only the {@code accept-loss} of earlier releases sends it, and it is ignored. */
  @Tag(15)
  record CopyQuery(
      int groupId,
      @Fixed long nonce,
      @Since(value = ClusterVersions.SECOND, ignorable = true) List<SnapshotRange> ranges,
      @Since(value = ClusterVersions.SECOND, section = 3, ignorable = true)
          @Nullable Restoration restoration,
      @Since(value = ClusterVersions.SECOND, section = 3, ignorable = true)
          @Nullable LogPosition positionToRetain)
      implements RaftMessage {}

  /** Reserved, like {@link CopyQuery}. */
  @Tag(16)
  record CopyReply(
      int groupId,
      @Fixed long nonce,
      @Nullable ShardInfo missingGroup,
      @Since(value = ClusterVersions.SECOND, ignorable = true) boolean hasState,
      @Since(value = ClusterVersions.SECOND, ignorable = true) boolean hasOverlap,
      @Since(value = ClusterVersions.SECOND, section = 3, ignorable = true) long retainedTimestamp,
      @Since(value = ClusterVersions.SECOND, section = 3, ignorable = true) boolean hasMissedSplit,
      @Since(value = ClusterVersions.SECOND, section = 3, ignorable = true)
          boolean supportsRetainedCopies)
      implements RaftMessage {}

  /**
   * As of {@code commitIndex} the group has {@code membership}, which excludes the receiver.
   *
   * @param lossEpoch the number of losses accepted before that entry; indexes repeat after each
   * @param isUnconfirmed reserved
   * @param confirmedRanges the keys of the sender's state if it has a leader; the receiver's copy
   *     of any other key may be the last one
   */
  @Tag(13)
  record Removed(
      int groupId,
      long commitIndex,
      Membership membership,
      @Since(value = ClusterVersions.SECOND, ignorable = true) long lossEpoch,
      @Since(value = ClusterVersions.SECOND, ignorable = true) boolean isUnconfirmed,
      @Since(value = ClusterVersions.SECOND, section = 3, ignorable = true)
          List<SnapshotRange> confirmedRanges)
      implements RaftMessage {
    public Removed(int groupId, long commitIndex, Membership membership) {
      this(groupId, commitIndex, membership, 0, false, List.of());
    }

    public Removed(
        int groupId,
        long commitIndex,
        Membership membership,
        long lossEpoch,
        List<SnapshotRange> confirmedRanges) {
      this(groupId, commitIndex, membership, lossEpoch, false, confirmedRanges);
    }

    public Removed withoutConfirmation() {
      return new Removed(groupId, commitIndex, membership, lossEpoch, List.of());
    }
  }

  /** Reserved, like {@link CopyQuery}. */
  @Tag(17)
  @Since(ClusterVersions.SECOND)
  record ReplaceVoters(int groupId, long term, LogPosition lastPosition, List<Integer> voters)
      implements RaftMessage {}

  /** Reserved, like {@link CopyQuery}. */
  @Tag(18)
  @Since(ClusterVersions.SECOND)
  record RangeOccupied(int groupId, long term, LogPosition lastPosition) implements RaftMessage {}

  /**
   * Offers to replace the heartbeats of a leader without requests by the {@link LoopHeartbeat}s of
   * {@code loopId}. Its last entry, which is of its own term, is at {@code lastPosition}.
   */
  @Tag(30)
  @Since(ClusterVersions.THIRD)
  record Quiesce(int groupId, LogPosition lastPosition, @Fixed long loopId)
      implements RaftMessage {}

  /** Accepts a {@link Quiesce}. The heartbeats of {@code loopId} replace the follower's replies. */
  @Tag(31)
  @Since(ClusterVersions.THIRD)
  record QuiesceAccepted(int groupId, LogPosition lastPosition, @Fixed long loopId)
      implements RaftMessage {}

  /** The sender's loop {@code loopId} runs. {@code groupId} only selects the receiving loop. */
  @Tag(32)
  @Since(ClusterVersions.THIRD)
  record LoopHeartbeat(int groupId, @Fixed long loopId) implements RaftMessage {}

  /**
   * Asks the receiver to hold the record of {@code offer} for the sender, or none if that is null.
   *
   * @param token from the receiver's last {@link ExclusionReply}, or 0 to ask only for a reply
   * @param membershipIndex the highest of the sender's records that the receiver may hold
   * @param suspectedId a voter that does not answer the sender, or 0
   * @param hasSuspectCrashed whether that voter has fallen silent without a {@link ShutdownNotice}
   */
  @Tag(36)
  @Since(ClusterVersions.THIRD)
  record ExclusionUpdate(
      int groupId,
      Incarnation sender,
      @Fixed long nonce,
      @Fixed long token,
      @Nullable Offer offer,
      long membershipIndex,
      int suspectedId,
      boolean hasSuspectCrashed)
      implements RaftMessage, FromIncarnation {
    /** A record, and its author's state when the record began to bind it. */
    public record Offer(
        Exclusion exclusion, long term, LogPosition position, List<Incarnation> incarnations) {}
  }

  /**
   * Answers an {@link ExclusionUpdate}, once its effect is durable.
   *
   * @param token for the next update; 0 while the sender accepts none
   * @param heldId the id of the receiver's record that the sender holds, or 0
   */
  @Tag(37)
  @Since(ClusterVersions.THIRD)
  record ExclusionReply(
      int groupId,
      @Nullable Incarnation sender,
      @Fixed long nonce,
      @Fixed long token,
      @Fixed long heldId,
      boolean isApplied)
      implements RaftMessage, FromIncarnation {}

  /**
   * Proposes a decision on a record to a witness. Only release 1.2.0 answers it. Without a {@code
   * ticket} it only asks for one, and {@code groupId} only selects the loop that gets the reply.
   */
  @Tag(38)
  @Since(ClusterVersions.THIRD)
  record WitnessRequest(
      int groupId,
      @Fixed long exclusionId,
      Exclusion.@Nullable Ticket ticket,
      Exclusion.Decision proposal)
      implements RaftMessage {
    /** No group has this id. It selects the witness's loop, and names its state in the log. */
    public static final int GROUP_ID = Integer.MAX_VALUE;

    @Override
    public int getRoutingKey() {
      return GROUP_ID;
    }
  }

  /**
   * Has the witness's durable {@code decision} on a record, and a {@code ticket} for later ones.
   */
  @Tag(39)
  @Since(ClusterVersions.THIRD)
  record WitnessReply(
      int groupId, @Fixed long exclusionId, Exclusion.Decision decision, Exclusion.Ticket ticket)
      implements RaftMessage {}

  /** Reserved: release 1.2.0 sends it before a clean stop. */
  @Tag(35)
  @Since(ClusterVersions.THIRD)
  record ShutdownNotice(int groupId) implements RaftMessage {}

  /** Refuses a message, because the receiver's server has the incarnation {@code current}. */
  @Tag(14)
  record Fenced(int groupId, Incarnation current) implements RaftMessage {}
}
