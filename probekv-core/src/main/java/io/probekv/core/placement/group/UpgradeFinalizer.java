package io.probekv.core.placement.group;

import io.probekv.core.runtime.Loop;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.ReleaseInfo;
import io.probekv.protocol.cluster.ServerInfo;
import io.probekv.protocol.peer.PlacementMessage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Decides the placement leader's requests to raise the cluster version.
 *
 * <p>Each request polls the members anew, because an earlier answer may come from a process that
 * has since been rolled back. The forwarder's repetitions of the request drive the poll.
 */
final class UpgradeFinalizer {
  private static final long POLL_TIMEOUT_MS = 4000;

  /** Exceeds the time for which a request is repeated, so that its refusal is final. */
  private static final long POLL_RETENTION_MS = 60_000;

  private static final class Poll {
    final long startMs;
    final Map<Integer, ReleaseInfo> releasesByServer = new HashMap<>();
    @Nullable Reply refusal;

    Poll(long startMs) {
      this.startMs = startMs;
    }
  }

  private final Loop loop;
  private final PlacementGroup group;
  private final Map<Long, Poll> pollsByRequest = new HashMap<>();

  UpgradeFinalizer(Loop loop, PlacementGroup group) {
    this.loop = loop;
    this.group = group;
  }

  void recordRelease(int serverId, PlacementMessage.RunningRelease answer) {
    Poll poll = pollsByRequest.get(answer.pollId());
    if (poll != null) {
      poll.releasesByServer.put(serverId, answer.release());
    }
  }

  /** Returns the reply, or null if the request must be repeated. */
  @Nullable Reply finalizeVersion(long requestId, int clusterVersion, Runnable onApplied) {
    if (clusterVersion <= group.getClusterVersion()) {
      return new Reply.Ok();
    }
    long nowMs = loop.getMonotonicMs();
    pollsByRequest.values().removeIf(poll -> nowMs - poll.startMs >= POLL_RETENTION_MS);
    Poll poll = pollsByRequest.computeIfAbsent(requestId, unused -> new Poll(nowMs));
    if (poll.refusal != null) {
      return poll.refusal;
    }
    Map<String, List<Integer>> serverIdsByRefusalReason = new TreeMap<>();
    boolean isComplete = true;
    for (int serverId : listRequiredServers(group.getMap())) {
      ReleaseInfo release = poll.releasesByServer.get(serverId);
      if (release == null) {
        isComplete = false;
        loop.send(serverId, new PlacementMessage.FetchRelease(requestId));
      }
      if (release == null || !release.supportsVersion(clusterVersion)) {
        String reason = release == null ? "do not answer" : "run release " + release.formatName();
        serverIdsByRefusalReason.computeIfAbsent(reason, unused -> new ArrayList<>()).add(serverId);
      }
    }
    // A pending proposal may add a member, or be another request's finalization.
    if (!group.canPropose()) {
      return null;
    }
    if (serverIdsByRefusalReason.isEmpty()) {
      group.proposeClusterVersion(clusterVersion, onApplied);
    } else if (isComplete || nowMs - poll.startMs >= POLL_TIMEOUT_MS) {
      poll.refusal = createRefusal(clusterVersion, serverIdsByRefusalReason);
    }
    return poll.refusal;
  }

  /** A server that is being removed counts until no group depends on it. */
  private static List<Integer> listRequiredServers(ClusterMap map) {
    return map.servers().stream()
        .map(ServerInfo::id)
        .filter(id -> !map.isRemoved(id) || map.hasReplicaOn(id))
        .toList();
  }

  private static Reply createRefusal(
      int clusterVersion, Map<String, List<Integer>> serverIdsByRefusalReason) {
    return Reply.Failure.of(
        ErrorCode.ERR,
        "cannot finalize cluster version "
            + clusterVersion
            + ": "
            + serverIdsByRefusalReason.entrySet().stream()
                .map(entry -> "servers " + entry.getValue() + " " + entry.getKey())
                .collect(Collectors.joining(", and "))
            + ". Start them with a release that supports it, or remove them");
  }
}
