package io.probekv.core.replication.host;

import io.probekv.core.replication.EmptyGroup;
import io.probekv.core.replication.KeyRanges;
import io.probekv.core.replication.context.HostContext;
import io.probekv.core.replication.context.Timeouts;
import io.probekv.core.replication.state.ReplicaState;
import io.probekv.protocol.peer.RaftMessage;
import io.probekv.protocol.peer.RaftMessage.Removed;
import io.probekv.protocol.wire.ClusterVersions;
import org.jspecify.annotations.Nullable;

/**
 * Release 1.0.0 confirms no ranges in a removal. Its recovery reply shows whether it has a state,
 * and the map then gives the ranges.
 */
final class RemovalVerifier {
  private final ReplicaState state;
  private final HostContext context;
  private @Nullable Removed pendingRemoval;
  private long nonce;
  private long nextRequestMs;

  RemovalVerifier(ReplicaState state) {
    this.state = state;
    context = state.context();
  }

  void requestConfirmation(int senderId, Removed removal) {
    // The request makes the sender repeat the removal, so it needs a rate limit.
    if (context.getClusterVersion() >= ClusterVersions.SECOND
        || !removal.membership().isMember(senderId)
        || context.getNowMs() < nextRequestMs) {
      return;
    }
    nextRequestMs = context.getNowMs() + Timeouts.RECOVERY_POLL_MS / 2;
    pendingRemoval = removal;
    nonce = context.generateNonce();
    context.notifyListener(listener -> listener.mergeMapOf(senderId));
    context.loop.send(
        senderId,
        new RaftMessage.RecoveryRequest(
            state.groupId(), state.fencing().getOwnIncarnation(), nonce, 0, 0));
  }

  /** Returns the removal that {@code reply} confirms, or null. */
  @Nullable Removed findConfirmedRemoval(RaftMessage.RecoveryReply reply) {
    Removed removal = pendingRemoval;
    if (removal == null || reply.nonce() != nonce || !reply.hasState()) {
      return null;
    }
    // A map that lacks the removal may lack an earlier split too.
    EmptyGroup group = context.listener.createEmptyGroup(state.groupId());
    return group == null || group.info().hasMember(context.serverId)
        ? null
        : new Removed(
            removal.groupId(),
            removal.commitIndex(),
            removal.membership(),
            removal.lossEpoch(),
            KeyRanges.encodeRanges(group.ranges()));
  }
}
