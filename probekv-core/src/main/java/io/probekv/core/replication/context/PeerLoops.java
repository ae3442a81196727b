package io.probekv.core.replication.context;

import io.probekv.protocol.peer.RaftMessage;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;

/**
 * The loops of other servers with which this one shares quiescent groups. One heartbeat in each
 * direction stands for those of all such groups, and its absence gives them their ticks back. See
 * journal/decisions/idle-shards.md.
 */
public final class PeerLoops {
  /** One heartbeat may be lost or late. Below the shortest election timeout. */
  private static final int HEARTBEAT_TIMEOUT_MS = 2 * Timeouts.HEARTBEAT_MS;

  /** One loop of one process. */
  public static final class PeerLoop {
    private final int serverId;
    private final long loopId;

    /** Any group that the loop has hosted, so that a message reaches it. */
    private final int routingGroupId;

    private final IntOpenHashSet groupIds = new IntOpenHashSet();
    private long heardAtMs;
    private boolean isUnresponsive;

    private PeerLoop(int serverId, long loopId, int routingGroupId) {
      this.serverId = serverId;
      this.loopId = loopId;
      this.routingGroupId = routingGroupId;
    }

    public long getHeardAtMs() {
      return heardAtMs;
    }

    public boolean isUnresponsive() {
      return isUnresponsive;
    }
  }

  private final HostContext context;
  private final Long2ObjectLinkedOpenHashMap<PeerLoop> loopsById =
      new Long2ObjectLinkedOpenHashMap<>();
  private long ownLoopId;

  PeerLoops(HostContext context) {
    this.context = context;
  }

  /** Returns a random id, so that no heartbeat of a later process stands for this one's groups. */
  public long getOwnLoopId() {
    if (ownLoopId == 0) {
      ownLoopId = context.generateNonce();
    }
    return ownLoopId;
  }

  /** Activates {@code groupId} whenever the result, which has just sent a message, falls silent. */
  public PeerLoop subscribe(int groupId, int serverId, long loopId) {
    PeerLoop peer =
        loopsById.computeIfAbsent(loopId, (long id) -> new PeerLoop(serverId, id, groupId));
    peer.groupIds.add(groupId);
    recordHeartbeat(loopId);
    return peer;
  }

  public void unsubscribe(int groupId, PeerLoop peer) {
    peer.groupIds.remove(groupId);
    if (peer.groupIds.isEmpty()) {
      loopsById.remove(peer.loopId);
    }
  }

  public void recordHeartbeat(long loopId) {
    PeerLoop peer = loopsById.get(loopId);
    if (peer != null) {
      peer.heardAtMs = context.getNowMs();
      peer.isUnresponsive = false;
    }
  }

  /** Precedes the replicas' ticks. */
  public void tick() {
    boolean allowsQuiescence = context.allowsQuiescence();
    if (!allowsQuiescence) {
      // Without heartbeats the peers wake too, and so learn each replica's condition.
      context.tickSchedule.activateAll();
    }
    for (PeerLoop peer : loopsById.values()) {
      if (!peer.isUnresponsive
          && (context.getNowMs() - peer.heardAtMs > HEARTBEAT_TIMEOUT_MS
              || context.loop.isUnreachable(peer.serverId))) {
        peer.isUnresponsive = true;
        peer.groupIds.forEach(context.tickSchedule::activateGroup);
      }
      if (allowsQuiescence && context.isHeartbeatTick()) {
        context.loop.send(
            peer.serverId, new RaftMessage.LoopHeartbeat(peer.routingGroupId, getOwnLoopId()));
      }
    }
  }
}
