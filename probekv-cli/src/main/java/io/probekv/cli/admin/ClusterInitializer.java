package io.probekv.cli.admin;

import io.probekv.cli.common.ServerReplies;
import io.probekv.client.ClientOptions;
import io.probekv.client.internal.Conversions;
import io.probekv.core.placement.map.InitialMap;
import io.probekv.core.placement.map.MembershipRules;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.client.ClusterReply;
import io.probekv.protocol.client.ClusterRequest;
import io.probekv.protocol.client.InspectReply;
import io.probekv.protocol.client.InspectRequest;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.Request;
import io.probekv.protocol.cluster.BootstrapPlan;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.ServerInfo;
import io.probekv.transport.RequestFailedException;
import io.probekv.transport.ServerConnection;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Initializes a cluster on running, unassigned servers. Repeating it completes an interrupted
 * initialization.
 */
public final class ClusterInitializer {
  private static final int MAX_CONCURRENT_CALLS = 32;
  private static final long RETRY_MS = 100;
  private static final Duration SEED_TIMEOUT = Duration.ofSeconds(3);

  private final ExecutorService executor;
  private final ClientOptions options;
  private final long deadlineNanos;
  private final SeedGraph seedGraph = new SeedGraph();

  private ClusterInitializer(ExecutorService executor, ClientOptions options, Duration timeout) {
    this.executor = executor;
    this.options = options;
    deadlineNanos = System.nanoTime() + timeout.toNanos();
  }

  /**
   * Gives every server its identity and returns the cluster's first map.
   *
   * @param addresses the servers, which get the ids 1, 2, ... in this order; their empty seeds
   *     follow
   * @param shardCount the number of shards, or 0 for the default; an existing cluster keeps its own
   * @param timeout how long to wait for servers that do not answer yet
   */
  public static ClusterMap initializeCluster(
      List<String> addresses, int shardCount, Duration timeout, ClientOptions options)
      throws IOException {
    ExecutorService executor = Executors.newFixedThreadPool(MAX_CONCURRENT_CALLS);
    try {
      return new ClusterInitializer(executor, options, timeout)
          .assignServers(addresses, shardCount);
    } finally {
      executor.shutdownNow();
    }
  }

  private ClusterMap assignServers(List<String> listedAddresses, int shardCount)
      throws IOException {
    List<String> addresses = new ArrayList<>(listedAddresses);
    List<ClusterReply> identities = awaitIdentities(addresses);
    BootstrapPlan plan = findExistingPlan(identities);
    int clusterVersion = chooseClusterVersion(addresses);
    if (plan == null) {
      plan =
          createPlan(
              identities,
              shardCount == 0 ? InitialMap.getDefaultShardCount(addresses.size()) : shardCount);
      // Concurrent runs ask the same server first, so that only one of their plans is distributed.
      List<String> arbiter = List.of(addresses.get(seedGraph.findArbiterIndex(identities)));
      if (addresses.size() > listedAddresses.size() && !seedGraph.hasSingleSink()) {
        throw new IOException(
            "the --seeds of "
                + addresses
                + " do not all lead to each other, so a concurrent 'init' could found a second cluster"
                + " with some of them. No cluster was created; list all servers in --connect");
      }
      checkIdentities(
          arbiter, callServers(arbiter, new ClusterRequest.Initialize(plan, clusterVersion)), plan);
    } else {
      refuseRemovedServers(addresses, identities, plan);
    }
    checkIdentities(addresses, identities, plan);
    checkIdentities(
        addresses,
        callServers(addresses, new ClusterRequest.Initialize(plan, clusterVersion)),
        plan);
    return plan.map();
  }

  /**
   * Waits until a server has joined a cluster, or no seed of any server can belong to one.
   * Otherwise a server that has lost its disk would found a second cluster.
   *
   * <p>Empty seeds are appended to {@code addresses}, so that concurrent runs that list different
   * servers have the same arbiter.
   */
  private List<ClusterReply> awaitIdentities(List<String> addresses) throws IOException {
    while (true) {
      List<ClusterReply> identities = callServers(addresses, new ClusterRequest.GetIdentity());
      if (findExistingPlan(identities) != null) {
        return identities;
      }
      Set<String> seeds = addEmptySeeds(addresses, identities);
      if (addresses.size() > identities.size()) {
        continue;
      }
      if (seeds.isEmpty()) {
        return identities;
      }
      if (System.nanoTime() - deadlineNanos >= 0) {
        throw new IOException(
            "the seeds "
                + seeds
                + " of the listed servers may belong to an existing cluster, so no new one was created."
                + " Start them, and the listed servers join by themselves; or for a new cluster remove them from --seeds");
      }
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(RETRY_MS));
    }
  }

  /**
   * Adds the unlisted, empty seeds to {@code addresses}, and returns those that may not be empty.
   */
  private Set<String> addEmptySeeds(List<String> addresses, List<ClusterReply> identities) {
    Set<Long> nonces = new HashSet<>();
    identities.forEach(identity -> nonces.add(((ClusterReply.Unassigned) identity).nonce()));
    List<String> seeds = List.copyOf(listUnconfirmedSeeds(identities));
    List<Reply> replies =
        ServerConnection.sendToAll(
            seeds,
            Conversions.toConnectionOptions(options),
            new ClusterRequest.GetIdentity(),
            SEED_TIMEOUT);
    Set<String> unconfirmedSeeds = new TreeSet<>();
    for (int i = 0; i < seeds.size(); i++) {
      if (!(replies.get(i) instanceof ClusterReply.Unassigned seed)) {
        unconfirmedSeeds.add(seeds.get(i));
        continue;
      }
      seedGraph.addAlias(seeds.get(i), seed.address());
      if (nonces.add(seed.nonce())) {
        addresses.add(seeds.get(i));
      }
    }
    return unconfirmedSeeds;
  }

  /** The plan is as old as its cluster, so it may give an empty server the id of a removed one. */
  private void refuseRemovedServers(
      List<String> addresses, List<ClusterReply> identities, BootstrapPlan plan)
      throws IOException {
    List<ServerInfo> unassigned = new ArrayList<>();
    List<String> memberAddresses = new ArrayList<>();
    for (int i = 0; i < addresses.size(); i++) {
      if (identities.get(i) instanceof ClusterReply.Unassigned server) {
        Optional.ofNullable(plan.map().findServerByAddress(server.address()))
            .ifPresent(unassigned::add);
      } else {
        memberAddresses.add(addresses.get(i));
      }
    }
    if (unassigned.isEmpty()) {
      return;
    }
    ClusterMap map =
        callServers(
                memberAddresses.subList(0, 1),
                new ClusterRequest.GetMap(),
                ClusterReply.CurrentMap.class)
            .get(0)
            .map();
    ClusterMap newestMap =
        ServerReplies.queryMembers(
                map, options, new InspectRequest.GetVersion(), InspectReply.Version.class)
            .map();
    for (ServerInfo server : unassigned) {
      if (newestMap.isRemoved(server.id())) {
        throw new IOException(
            "server %d at %s was removed; start it with a seed to add it under a new id"
                .formatted(server.id(), server.address()));
      }
    }
  }

  /** Returns the existing cluster's version, or else the newest that all servers support. */
  private int chooseClusterVersion(List<String> addresses) throws IOException {
    List<InspectReply.Version> versions =
        callServers(addresses, new InspectRequest.GetVersion(), InspectReply.Version.class);
    int clusterVersion =
        versions.stream().mapToInt(InspectReply.Version::clusterVersion).max().orElse(0);
    if (clusterVersion == 0) {
      clusterVersion =
          versions.stream().mapToInt(version -> version.release().newestVersion()).min().orElse(0);
    }
    for (int i = 0; i < versions.size(); i++) {
      String error = versions.get(i).release().checkVersion(clusterVersion);
      if (error != null) {
        throw new IOException("cannot initialize " + addresses.get(i) + ": " + error);
      }
    }
    return clusterVersion;
  }

  private static Set<String> listUnconfirmedSeeds(List<ClusterReply> identities) {
    List<ClusterReply.Unassigned> servers =
        identities.stream().map(ClusterReply.Unassigned.class::cast).toList();
    Set<String> seeds = new TreeSet<>();
    servers.forEach(server -> seeds.addAll(server.unconfirmedSeeds()));
    servers.forEach(server -> seeds.remove(server.address()));
    return seeds;
  }

  private static @Nullable BootstrapPlan findExistingPlan(List<ClusterReply> identities) {
    for (ClusterReply identity : identities) {
      if (identity instanceof ClusterReply.Assigned assigned) {
        return assigned.plan();
      }
    }
    return null;
  }

  private static BootstrapPlan createPlan(List<ClusterReply> identities, int shardCount) {
    List<ServerInfo> servers = new ArrayList<>();
    List<Long> nonces = new ArrayList<>();
    Set<String> advertisedAddresses = new HashSet<>();
    for (ClusterReply identity : identities) {
      ClusterReply.Unassigned server = (ClusterReply.Unassigned) identity;
      if (!advertisedAddresses.add(server.address())) {
        throw new IllegalArgumentException(
            "more than one listed server advertises the address " + server.address());
      }
      String error = MembershipRules.checkFounder(identities.size(), server.isStandalone());
      if (error != null) {
        throw new IllegalArgumentException("cannot initialize " + server.address() + ": " + error);
      }
      servers.add(new ServerInfo(servers.size() + 1, server.zone(), server.address()));
      nonces.add(server.nonce());
    }
    return new BootstrapPlan(
        InitialMap.build(new SecureRandom().nextLong(1, Long.MAX_VALUE), servers, shardCount),
        nonces);
  }

  private static void checkIdentities(
      List<String> addresses, List<ClusterReply> identities, BootstrapPlan plan)
      throws IOException {
    String cluster = "cluster " + ClusterMap.formatClusterId(plan.map().clusterId());
    for (int i = 0; i < addresses.size(); i++) {
      if (identities.get(i) instanceof ClusterReply.Assigned assigned
          && assigned.plan().map().clusterId() != plan.map().clusterId()) {
        throw new IOException(
            addresses.get(i)
                + " belongs to cluster "
                + ClusterMap.formatClusterId(assigned.plan().map().clusterId())
                + ", not "
                + cluster);
      }
      if (identities.get(i) instanceof ClusterReply.Unassigned server
          && plan.map().findServerByAddress(server.address()) == null) {
        throw new IOException(
            cluster
                + " was initialized without "
                + addresses.get(i)
                + "; start that server with a seed to add it");
      }
    }
  }

  private List<ClusterReply> callServers(List<String> addresses, ClusterRequest request)
      throws IOException {
    return callServers(addresses, request, ClusterReply.class);
  }

  private <R extends Reply> List<R> callServers(
      List<String> addresses, Request request, Class<R> replyType) throws IOException {
    List<Future<R>> calls =
        addresses.stream()
            .map(address -> executor.submit(() -> callServer(address, request, replyType)))
            .toList();
    List<R> replies = new ArrayList<>();
    try {
      for (Future<R> call : calls) {
        replies.add(call.get());
      }
    } catch (ExecutionException e) {
      Throwable cause = Objects.requireNonNullElse(e.getCause(), e);
      throw new IOException(
          "cannot initialize " + addresses.get(replies.size()) + ": " + cause.getMessage(), e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while initializing the cluster");
    }
    return replies;
  }

  private <R extends Reply> R callServer(String address, Request request, Class<R> replyType)
      throws InterruptedException {
    while (true) {
      try (ServerConnection connection =
          ServerConnection.open(address, Conversions.toConnectionOptions(options))) {
        return connection.call(request, replyType);
      } catch (RequestFailedException e) {
        if (e.getCode() == ErrorCode.ERR || System.nanoTime() - deadlineNanos >= 0) {
          throw e;
        }
      }
      Thread.sleep(RETRY_MS);
    }
  }
}
