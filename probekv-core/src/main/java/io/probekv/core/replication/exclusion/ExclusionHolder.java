package io.probekv.core.replication.exclusion;

import io.probekv.core.replication.context.HostContext;
import io.probekv.core.replication.format.HardState;
import io.probekv.core.replication.state.Exclusions;
import io.probekv.core.replication.state.ReplicaState;
import io.probekv.protocol.peer.Exclusion;
import io.probekv.protocol.peer.Incarnation;
import io.probekv.protocol.peer.RaftMessage;
import io.probekv.protocol.peer.RaftMessage.ExclusionUpdate;
import java.util.Objects;

/** Stores and revokes the record of each other voter, as its {@link ExclusionAuthor} requests. */
public final class ExclusionHolder {
  private final ReplicaState state;
  private final HostContext context;
  private final Exclusions exclusions;

  /**
   * An update applies only if it has this value, and then changes it, so that a delayed one cannot
   * restore a revoked record. It is 0 until the first request.
   */
  private long token;

  public ExclusionHolder(ReplicaState state) {
    this.state = state;
    context = state.context();
    exclusions = state.exclusions();
  }

  /** Returns whether this replica covers every vote and acknowledgement before {@code offer}. */
  private boolean hasReached(ExclusionUpdate.Offer offer) {
    return state.hardStateStore().getTerm() >= offer.term()
        && !state.log().getLastPosition().isBefore(offer.position());
  }

  public void handleUpdate(int from, ExclusionUpdate update) {
    // A recovering replica may have forgotten that the sender is replaced.
    boolean isRecovering = state.recoveryStatus().isRecovering();
    boolean isApplied =
        !isRecovering && token != 0 && update.token() == token && tryApply(from, update);
    if (isApplied || token == 0) {
      token = context.generateNonce();
    }
    long heldId =
        exclusions.getRecords().stream()
            .filter(record -> record.authorId() == from)
            .mapToLong(Exclusion::id)
            .findAny()
            .orElse(0);
    RaftMessage reply =
        new RaftMessage.ExclusionReply(
            state.groupId(),
            state.fencing().getOwnIncarnation(),
            update.nonce(),
            isRecovering ? 0 : token,
            heldId,
            isApplied);
    state.fencing().runWhenDurable(() -> context.loop.send(from, reply));
  }

  private boolean tryApply(int authorId, ExclusionUpdate update) {
    ExclusionUpdate.Offer offer = update.offer();
    if (offer != null) {
      if (!hasReached(offer)
          || offer.exclusion().membershipIndex() != state.log().getMembership().index()) {
        return false;
      }
      // The author may recover from this replica alone, and must then know the replaced processes.
      state.fencing().mergeIncarnations(authorId, offer.incarnations());
    }
    Exclusion offered = offer == null ? null : offer.exclusion();
    long committedIndex = state.log().getCommittedMembership().index();
    exclusions.removeRecords(
        record ->
            record.holderId() == context.serverId
                && (record.authorId() == authorId
                    ? !record.equals(offered)
                    : record.membershipIndex() < committedIndex));
    if (offered != null) {
      exclusions.addRecord(offered);
    }
    return true;
  }

  /** Confirms the revocation of a record whose holder a later membership has removed. */
  public static void answerForTombstone(
      HostContext context, HardState tombstone, int from, ExclusionUpdate update) {
    Incarnation known = tombstone.findIncarnation(from);
    Incarnation sender = update.sender();
    boolean isReplaced =
        known != null
            && known.continuityId() != sender.continuityId()
            && known.number() >= sender.number();
    if (!isReplaced
        && Objects.requireNonNull(tombstone.tombstone()).membership().index()
            > update.membershipIndex()) {
      context.loop.send(
          from, new RaftMessage.ExclusionReply(update.groupId(), null, update.nonce(), 0, 0, true));
    }
  }
}
