package io.probekv.server.net;

import io.micrometer.core.instrument.Counter;
import io.probekv.core.runtime.Loop;
import io.probekv.protocol.peer.CoordinatorMessage;
import io.probekv.protocol.peer.PeerMessage;
import io.probekv.protocol.peer.PlacementMessage;
import io.probekv.protocol.peer.RaftMessage;
import io.probekv.protocol.peer.RelayedMessage;
import io.probekv.protocol.peer.ShardMessage;
import io.probekv.server.loop.ServerLoop;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;

/**
 * Routes the commit traffic of a hot server through a few relays, which batch it.
 *
 * <p>The leader of a hot key gets a few messages a second from each of hundreds of peers, one per
 * packet. It therefore leases each peer a relay. A lease travels through that relay, so it lapses
 * if either half of the path fails, and the peer sends directly again. See journal/fan-in.md.
 */
public final class RelayRouter {
  private static final long TICK_MS = 100;

  /** Each tick renews a share of the leases, so that a relay never forwards all at once. */
  private static final int TICKS_PER_RENEWAL = 10;

  private static final long LEASE_MS = 1500;

  /** How long messages between a hot server and a relay are collected into one frame. */
  private static final long BATCH_DELAY_MS = 2;

  private static final byte[] LEASE = {};

  private record Lease(int relayId, long expiryMs) {}

  private record DelayedMessage(int nextServerId, RelayedMessage message) {}

  private final Loop loop;
  private final ServerLoop.MessageHandler network;
  private final ServerLoop.MessageHandler receiver;
  private final RelaySelector selector;
  private final Int2ObjectOpenHashMap<Lease> leasesByTargetId = new Int2ObjectOpenHashMap<>();
  private final List<DelayedMessage> batch = new ArrayList<>();

  private final Counter forwardedCounter;
  private long tickCount;
  private long busyMs;
  private int servedServerId;
  private long servedUntilMs;

  public RelayRouter(
      Loop loop,
      IntFunction<String> zoneLookup,
      ServerLoop.MessageHandler network,
      ServerLoop.MessageHandler receiver) {
    this.loop = loop;
    this.network = network;
    this.receiver = receiver;
    selector = new RelaySelector(zoneLookup, loop.getRandom());
    forwardedCounter = loop.getMeters().counter("probekv.messages.relayed");
    loop.schedule(TICK_MS, this::tick);
  }

  public void sendMessage(int targetId, PeerMessage message) {
    if (!isRelayable(message)) {
      network.handleMessage(targetId, message);
      return;
    }
    if (message instanceof ShardMessage.Prepare) {
      selector.recordSent(targetId);
    }
    // A hot server's own transactions take the direct path, which has less latency.
    boolean isRequest =
        message instanceof ShardMessage.LockingCall || message instanceof ShardMessage.Decide;
    int replyHopId = isRequest ? targetId : selector.getReplyHopId(targetId, loop.getMonotonicMs());
    Lease lease =
        message instanceof CoordinatorMessage.Response ? null : leasesByTargetId.get(targetId);
    if (lease != null) {
      network.handleMessage(lease.relayId(), wrapMessage(targetId, message));
    } else if (replyHopId != targetId) {
      addToBatch(replyHopId, wrapMessage(targetId, message));
    } else {
      network.handleMessage(targetId, message);
    }
  }

  /** Takes a message that arrived on the connection with {@code peerId}. */
  public void receiveMessage(int peerId, PeerMessage message) {
    if (!(message instanceof RelayedMessage relayed)) {
      deliverMessage(peerId, peerId, message);
    } else if (relayed.targetId() != loop.getServerId()) {
      forwardMessage(relayed);
    } else if (relayed.payload().length == 0) {
      leasesByTargetId.put(relayed.sourceId(), new Lease(peerId, loop.getMonotonicMs() + LEASE_MS));
    } else {
      deliverMessage(relayed.sourceId(), peerId, PeerConnection.CODEC.decode(relayed.payload()));
    }
  }

  /** Elections and placement never depend on a relay. */
  static boolean isRelayable(PeerMessage message) {
    return !(message instanceof RaftMessage || message instanceof PlacementMessage);
  }

  RelayedMessage wrapMessage(int targetId, PeerMessage message) {
    return new RelayedMessage(loop.getServerId(), targetId, PeerConnection.CODEC.encode(message));
  }

  private void deliverMessage(int senderId, int lastHopId, PeerMessage message) {
    if (message instanceof ShardMessage.Prepare || message instanceof ShardMessage.Decide) {
      selector.countCommitMessage();
    }
    // A response takes the direct path even from a server that has a lease.
    if (isRelayable(message) && !(message instanceof CoordinatorMessage.Response)) {
      selector.recordReceived(senderId, lastHopId, loop.getMonotonicMs());
    }
    receiver.handleMessage(senderId, message);
  }

  private void forwardMessage(RelayedMessage message) {
    long nowMs = loop.getMonotonicMs();
    if (message.payload().length == 0) {
      // A server relays for at most one other, and not while it is hot itself. Without its leases
      // the source gets no traffic through this server, and chooses another.
      if (selector.isActive() || (message.sourceId() != servedServerId && nowMs < servedUntilMs)) {
        return;
      }
      servedServerId = message.sourceId();
      servedUntilMs = nowMs + LEASE_MS;
      leasesByTargetId.remove(servedServerId);
    }
    forwardedCounter.increment();
    if (message.targetId() == servedServerId) {
      addToBatch(message.targetId(), message);
    } else {
      network.handleMessage(message.targetId(), message);
    }
  }

  private void addToBatch(int nextServerId, RelayedMessage message) {
    if (batch.isEmpty()) {
      loop.schedule(
          BATCH_DELAY_MS,
          () -> {
            batch.forEach(
                delayed -> network.handleMessage(delayed.nextServerId(), delayed.message()));
            batch.clear();
          });
    }
    batch.add(new DelayedMessage(nextServerId, message));
  }

  private void tick() {
    loop.schedule(TICK_MS, this::tick);
    long nowMs = loop.getMonotonicMs();
    leasesByTargetId.values().removeIf(lease -> lease.expiryMs() <= nowMs);
    selector.recordUtilization((double) (loop.getBusyMs() - busyMs) / TICK_MS, nowMs);
    busyMs = loop.getBusyMs();
    boolean haveRelaysChanged = selector.updateRelays(nowMs, TICK_MS);
    tickCount++;
    for (int peerId : selector.listPeerIds()) {
      int relayId = selector.getRelayId(peerId);
      if (relayId != 0 && (haveRelaysChanged || (tickCount + peerId) % TICKS_PER_RENEWAL == 0)) {
        network.handleMessage(relayId, new RelayedMessage(loop.getServerId(), peerId, LEASE));
      }
    }
  }
}
