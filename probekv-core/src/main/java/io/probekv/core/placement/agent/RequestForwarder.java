package io.probekv.core.placement.agent;

import io.probekv.core.placement.ActiveVersion;
import io.probekv.core.placement.map.MapRouter;
import io.probekv.core.placement.map.MembershipRules;
import io.probekv.core.runtime.Loop;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.client.ClusterRequest;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.peer.PlacementMessage;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Repeats clients' administrative requests to the placement leader until it answers. Runs on loop
 * 0.
 */
final class RequestForwarder {
  private static final long TIMEOUT_MS = 10_000;

  /**
   * A wiped member needs no decision, so after this time the local map answers its join request.
   */
  private static final long REJOIN_TIMEOUT_MS = 2_000;

  private record PendingRequest(ClusterRequest request, Consumer<Reply> onReply, long startMs) {}

  private final Loop loop;
  private final MapRouter router;
  private final ActiveVersion activeVersion;
  private final Map<Long, PendingRequest> pendingRequests = new LinkedHashMap<>();

  RequestForwarder(Loop loop, MapRouter router, ActiveVersion activeVersion) {
    this.loop = loop;
    this.router = router;
    this.activeVersion = activeVersion;
  }

  void forwardRequest(ClusterRequest request, Consumer<Reply> onReply) {
    if (pendingRequests.size() >= ClusterMap.MAX_SERVERS) {
      onReply.accept(
          Reply.Failure.of(
              ErrorCode.OVERLOADED,
              pendingRequests.size() + " cluster requests are already pending"));
      return;
    }
    long requestId = loop.getRandom().nextLong();
    pendingRequests.put(requestId, new PendingRequest(request, onReply, loop.getMonotonicMs()));
    sendRequest(requestId, request);
  }

  void completeRequest(long requestId, Reply reply) {
    PendingRequest pending = pendingRequests.remove(requestId);
    if (pending != null) {
      pending.onReply().accept(reply);
    }
  }

  void tick() {
    new LinkedHashMap<>(pendingRequests).forEach(this::retryRequest);
  }

  private void retryRequest(long requestId, PendingRequest pending) {
    long elapsedMs = loop.getMonotonicMs() - pending.startMs();
    ClusterMap map = router.getClusterMap();
    Reply reply = null;
    if (elapsedMs >= TIMEOUT_MS) {
      reply =
          Reply.Failure.of(
              ErrorCode.UNAVAILABLE,
              "the placement group on servers "
                  + map.placementReplicas()
                  + " did not complete the request in "
                  + TIMEOUT_MS
                  + " ms; it is safe to repeat");
    } else if (elapsedMs >= REJOIN_TIMEOUT_MS
        && pending.request() instanceof ClusterRequest.Join join) {
      reply = MembershipRules.answerJoin(map, activeVersion.getClusterVersion(), join);
    }
    if (reply == null) {
      sendRequest(requestId, pending.request());
    } else {
      completeRequest(requestId, reply);
    }
  }

  private void sendRequest(long requestId, ClusterRequest request) {
    loop.send(
        router.getLeader(ClusterMap.PLACEMENT_GROUP_ID),
        new PlacementMessage.ForwardedRequest(requestId, request));
  }
}
