package io.probekv.server.bootstrap;

import io.probekv.core.placement.map.MembershipRules;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Printable;
import io.probekv.protocol.client.ClusterReply;
import io.probekv.protocol.client.ClusterRequest;
import io.probekv.protocol.client.InspectReply;
import io.probekv.protocol.client.InspectRequest;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.cluster.BootstrapPlan;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.ReleaseInfo;
import io.probekv.protocol.cluster.ServerInfo;
import io.probekv.server.storage.ServerIdentity;
import io.probekv.transport.ClusterDiscovery;
import io.probekv.transport.RequestFailedException;
import io.probekv.transport.ServerConnection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks the seeds of a server without a membership in turn, and joins their cluster. A request to a
 * silent seed stays open while the next seeds are asked.
 */
final class SeedPoller {
  private static final Logger LOG = LoggerFactory.getLogger(SeedPoller.class);

  private static final long MAX_WAIT_MS = 250;

  /** An unanswered request for a seed's identity. */
  private record Probe(String seed, ServerConnection connection, CompletableFuture<Reply> reply) {}

  private final JoinSettings settings;
  private final long nonce;
  private final @Nullable ServerIdentity storedIdentity;
  private final Map<String, String> lastErrorsBySeed = new HashMap<>();
  private final Map<String, Probe> probesBySeed = new LinkedHashMap<>();
  private int nextSeedIndex;

  SeedPoller(JoinSettings settings, long nonce, @Nullable ServerIdentity storedIdentity) {
    this.settings = settings;
    this.nonce = nonce;
    this.storedIdentity = storedIdentity;
  }

  /** Returns why the data directory cannot be used in the cluster of {@code map}, or null. */
  @Nullable String findClusterConflict(ClusterMap map) {
    return storedIdentity == null || storedIdentity.clusterId() == map.clusterId()
        ? null
        : "the data directory belongs to "
            + storedIdentity
            + ", not to cluster "
            + ClusterMap.formatClusterId(map.clusterId());
  }

  /** Returns the membership, or null if no seed can give one now. Throws if joining is refused. */
  @Nullable MembershipFile pollNextSeed() {
    String seed = settings.seeds().get(nextSeedIndex);
    nextSeedIndex = (nextSeedIndex + 1) % settings.seeds().size();
    probesBySeed
        .computeIfAbsent(seed, this::startProbe)
        .reply()
        .thenRun(() -> {})
        .completeOnTimeout(null, MAX_WAIT_MS, TimeUnit.MILLISECONDS)
        .join();
    for (Probe probe : List.copyOf(probesBySeed.values())) {
      MembershipFile file = probe.reply().isDone() ? finishProbe(probe) : null;
      if (file != null) {
        return file;
      }
    }
    return null;
  }

  /** Closes the connections to the seeds that have not answered. */
  void cancelProbes() {
    probesBySeed.values().forEach(probe -> probe.connection().close());
    probesBySeed.clear();
  }

  private Probe startProbe(String seed) {
    ServerConnection connection = ServerConnection.open(seed, settings.options().get());
    return new Probe(seed, connection, connection.send(new ClusterRequest.GetIdentity()));
  }

  private @Nullable MembershipFile finishProbe(Probe probe) {
    String seed = probe.seed();
    probesBySeed.remove(seed);
    try (ServerConnection connection = probe.connection()) {
      Reply reply = probe.reply().join();
      if (reply instanceof Reply.Failure failure) {
        throw new RequestFailedException(failure);
      }
      if (reply instanceof ClusterReply.Assigned assigned) {
        return joinCluster(seed, connection, assigned.plan());
      }
    } catch (RequestFailedException e) {
      if (e.getCode() == ErrorCode.ERR) {
        throw e;
      }
      logFailure(seed, String.valueOf(e.getMessage()));
    }
    return null;
  }

  private @Nullable MembershipFile joinCluster(
      String seed, ServerConnection connection, BootstrapPlan plan) {
    boolean isPlanned = plan.nonces().contains(nonce);
    ClusterMap map =
        isPlanned
            ? plan.map()
            : ClusterDiscovery.fetchMap(settings.seeds(), settings.options().get());
    if (map.clusterId() != plan.map().clusterId()) {
      logFailure(
          seed,
          "it is in cluster "
              + ClusterMap.formatClusterId(plan.map().clusterId())
              + ", unlike the other seeds");
      return null;
    }
    String conflict = findClusterConflict(map);
    if (conflict != null) {
      throw new IllegalStateException(conflict);
    }
    int clusterVersion =
        connection
            .call(new InspectRequest.GetVersion(), InspectReply.Version.class)
            .clusterVersion();
    String versionError = ReleaseInfo.getCurrent().checkVersion(clusterVersion);
    if (versionError != null) {
      throw new IllegalStateException(versionError);
    }
    if (isPlanned) {
      return MembershipFile.findInPlan(clusterVersion, plan, settings);
    }
    checkGrowth(map);
    checkZone(map);
    ClusterReply.Joined joined =
        connection.call(
            new ClusterRequest.Join(settings.zone(), settings.address()),
            ClusterReply.Joined.class);
    return new MembershipFile(
        clusterVersion,
        new ServerInfo(joined.serverId(), settings.zone(), settings.address()),
        joined.map(),
        plan);
  }

  /** A leader of an earlier release would accept the join. */
  private void checkGrowth(ClusterMap map) {
    String error = MembershipRules.checkGrowth(map);
    if (error != null && map.findServerByAddress(settings.address()) == null) {
      throw new IllegalStateException(error);
    }
  }

  private void checkZone(ClusterMap map) {
    List<String> zones = map.servers().stream().map(ServerInfo::zone).distinct().sorted().toList();
    if (zones.size() >= ClusterMap.REPLICATION_FACTOR
        && !zones.contains(settings.zone())
        && !settings.allowsNewZone()) {
      throw new IllegalStateException(
          "--zone "
              + settings.zone()
              + " is none of the cluster's zones "
              + zones
              + "; correct it, or add --new-zone");
    }
  }

  private void logFailure(String seed, String cause) {
    String message = Printable.escapeText("Cannot join through seed " + seed + ": " + cause);
    if (!message.equals(lastErrorsBySeed.put(seed, message))) {
      LOG.info(message);
    }
  }
}
