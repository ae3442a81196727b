package io.probekv.server.bootstrap;

import io.netty.util.concurrent.DefaultThreadFactory;
import io.probekv.client.ClientOptions;
import io.probekv.client.ProbeKvException;
import io.probekv.client.ServerConnection;
import io.probekv.core.placement.MembershipRules;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Printable;
import io.probekv.protocol.client.ClusterReply;
import io.probekv.protocol.client.ClusterRequest;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.Request;
import io.probekv.protocol.cluster.BootstrapPlan;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.ServerInfo;
import io.probekv.server.storage.DataDirectory;
import io.probekv.server.storage.ServerIdentity;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.security.SecureRandom;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds a server's identity: in its data directory, in a bootstrap plan, or by joining through a
 * seed.
 *
 * <p>Only a plan that contains this process's nonce makes it create groups. A server with an empty
 * disk and the address of a member gets that member's id, and its replicas recover from their
 * peers. The class is thread-safe.
 */
public final class Bootstrapper implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Bootstrapper.class);
  private static final long SEED_RETRY_MS = 250;
  private static final long SAVE_INTERVAL_MS = 1000;
  private static final long CLOSE_TIMEOUT_MS = 5000;

  private final DataDirectory directory;

  /** The identity that the directory had at the start, if any. */
  private final @Nullable ServerIdentity storedIdentity;

  private final String zone;
  private final String address;
  private final List<String> seeds;
  private final ClientOptions options;
  private final long nonce = new SecureRandom().nextLong();
  private final CompletableFuture<MembershipFile> membership = new CompletableFuture<>();
  private final AtomicReference<@Nullable ClusterMap> unsavedMap = new AtomicReference<>();
  private final ScheduledExecutorService executor =
      Executors.newSingleThreadScheduledExecutor(
          new DefaultThreadFactory("probekv-bootstrap", true));
  private final boolean hasSavedMembership;
  private volatile boolean hasSaveFailed;
  private volatile boolean isCopySaved;
  // Used only on the executor.
  private final Map<String, String> lastErrorsBySeed = new HashMap<>();
  private int nextSeedIndex;

  /** Reads the saved identity, if any. */
  public Bootstrapper(
      DataDirectory directory,
      String zone,
      String address,
      List<String> seeds,
      ClientOptions options)
      throws IOException {
    String error = MembershipRules.checkServer(zone, address);
    if (error != null) {
      throw new IllegalArgumentException(error);
    }
    this.directory = directory;
    storedIdentity = directory.readIdentity();
    this.zone = zone;
    this.address = address;
    this.seeds = seeds.stream().filter(seed -> !seed.equals(address)).toList();
    this.options = options;
    MembershipFile saved = MembershipFile.readFrom(directory.getPath());
    hasSavedMembership = saved != null;
    if (saved != null) {
      ServerInfo server = saved.server();
      if (!server.zone().equals(zone) || !server.address().equals(address)) {
        throw new IllegalArgumentException(
            directory.getPath()
                + " belongs to server "
                + server.id()
                + " with zone "
                + server.zone()
                + " and address "
                + server.address()
                + ", not zone "
                + zone
                + " and address "
                + address);
      }
      directory.checkSavedIdentity(saved.getIdentity());
      membership.complete(saved);
    }
  }

  /** Answers a request about the server's identity without blocking. Returns null for any other. */
  public @Nullable Reply handleRequest(Request request) {
    if (request instanceof ClusterRequest.Initialize initialize) {
      String conflict = membership.isDone() ? null : findClusterConflict(initialize.plan());
      if (conflict != null) {
        return Reply.Failure.of(ErrorCode.ERR, conflict);
      }
      acceptPlan(initialize.plan());
      if (!membership.isDone()) {
        return Reply.Failure.of(
            ErrorCode.ERR,
            "the bootstrap plan has no server with zone " + zone + " and address " + address);
      }
    } else if (!(request instanceof ClusterRequest.GetIdentity)) {
      return null;
    }
    if (!membership.isDone() || membership.isCompletedExceptionally()) {
      return new ClusterReply.Unassigned(zone, address, nonce);
    }
    return new ClusterReply.Assigned(membership.join().plan());
  }

  /** Returns why the data directory cannot be used in the cluster of {@code plan}, or null. */
  private @Nullable String findClusterConflict(BootstrapPlan plan) {
    return storedIdentity == null || storedIdentity.clusterId() == plan.map().clusterId()
        ? null
        : "the data directory belongs to "
            + storedIdentity
            + ", not to cluster "
            + ClusterMap.formatClusterId(plan.map().clusterId());
  }

  private void acceptPlan(BootstrapPlan plan) {
    ServerInfo server = plan.map().findServerByAddress(address);
    if (server != null && server.zone().equals(zone)) {
      membership.complete(new MembershipFile(server, plan.map(), plan));
    }
  }

  /**
   * Blocks until the server has an identity, and saves it. Call it once, after the server listens.
   */
  @SuppressWarnings("FutureReturnValueIgnored") // Both tasks handle their own failures.
  public Assignment awaitMembership() throws IOException {
    if (!membership.isDone()) {
      LOG.info(
          "{}. Waiting for 'probekv init' or for one of {} seeds",
          storedIdentity == null
              ? "This server belongs to no cluster"
              : "The map of " + storedIdentity + " is missing or damaged",
          seeds.size());
      executor.execute(this::pollSeeds);
    }
    MembershipFile file;
    try {
      file = membership.get();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while waiting for a cluster");
    } catch (ExecutionException e) {
      throw new IOException(
          "cannot join the cluster: " + Objects.requireNonNullElse(e.getCause(), e).getMessage(),
          e);
    }
    if (!hasSavedMembership) {
      directory.acceptAssignedIdentity(file.getIdentity());
    }
    MembershipFile.quarantineDamagedFiles(directory.getPath());
    saveFile(file);
    directory.writeIdentity(file.getIdentity());
    executor.scheduleWithFixedDelay(
        this::savePendingMap, SAVE_INTERVAL_MS, SAVE_INTERVAL_MS, TimeUnit.MILLISECONDS);

    return new Assignment(file.server().id(), file.map(), file.plan().nonces().contains(nonce));
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The task handles its own failures.
  private void pollSeeds() {
    if (membership.isDone() || seeds.isEmpty()) {
      return;
    }
    String seed = seeds.get(nextSeedIndex);
    nextSeedIndex = (nextSeedIndex + 1) % seeds.size();
    try (ServerConnection connection = ServerConnection.open(seed, options)) {
      joinThroughSeed(connection);
    } catch (ProbeKvException e) {
      String message =
          Printable.escapeText("Cannot join through seed " + seed + ": " + e.getMessage());
      if (e.getCode() == ErrorCode.ERR) {
        membership.completeExceptionally(e);
      } else if (!message.equals(lastErrorsBySeed.put(seed, message))) {
        LOG.info(message);
      }
    } catch (RuntimeException e) {
      membership.completeExceptionally(e);
    }
    executor.schedule(this::pollSeeds, SEED_RETRY_MS, TimeUnit.MILLISECONDS);
  }

  private void joinThroughSeed(ServerConnection connection) {
    if (!(connection.call(new ClusterRequest.GetIdentity(), ClusterReply.class)
        instanceof ClusterReply.Assigned seed)) {
      return;
    }
    BootstrapPlan plan = seed.plan();
    String conflict = findClusterConflict(plan);
    if (conflict != null) {
      throw new IllegalStateException(conflict);
    }
    if (plan.nonces().contains(nonce)) {
      acceptPlan(plan);
    }
    if (!membership.isDone()) {
      ClusterReply.Joined joined =
          connection.call(new ClusterRequest.Join(zone, address), ClusterReply.Joined.class);
      membership.complete(
          new MembershipFile(new ServerInfo(joined.serverId(), zone, address), joined.map(), plan));
    }
  }

  /**
   * Saves {@code map} within about a second, without blocking. An older map only slows a restart.
   */
  public void saveMap(ClusterMap map) {
    unsavedMap.set(map);
  }

  private void savePendingMap() {
    ClusterMap map = unsavedMap.getAndSet(null);
    if (map != null) {
      saveFile(new MembershipFile(membership.join().server(), map, membership.join().plan()));
    }
  }

  private void saveFile(MembershipFile file) {
    try {
      file.writeTo(directory.getPath(), !isCopySaved);
      isCopySaved = true;
      hasSaveFailed = false;
    } catch (IOException e) {
      // A full disk must not stop the server; the next interval tries again.
      unsavedMap.compareAndSet(null, file.map());
      if (!hasSaveFailed) {
        LOG.warn("Cannot save the cluster map: {}", Printable.escapeText(e.toString()));
      }
      hasSaveFailed = true;
    }
  }

  @Override
  public void close() {
    if (executor.isShutdown()) {
      return;
    }
    executor.execute(this::savePendingMap);
    executor.shutdown();
    try {
      if (!executor.awaitTermination(CLOSE_TIMEOUT_MS, TimeUnit.MILLISECONDS)) {
        executor.shutdownNow();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
