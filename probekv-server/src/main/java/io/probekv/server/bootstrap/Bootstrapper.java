package io.probekv.server.bootstrap;

import io.netty.util.concurrent.DefaultThreadFactory;
import io.probekv.core.placement.map.MembershipRules;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Printable;
import io.probekv.protocol.client.ClusterReply;
import io.probekv.protocol.client.ClusterRequest;
import io.probekv.protocol.client.InspectReply;
import io.probekv.protocol.client.InspectRequest;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.Request;
import io.probekv.protocol.cluster.ClusterEpoch;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.ReleaseInfo;
import io.probekv.protocol.cluster.ServerInfo;
import io.probekv.server.loop.FatalErrors;
import io.probekv.server.storage.DataDirectory;
import io.probekv.server.storage.ServerIdentity;
import io.probekv.transport.ServerConnection;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.security.SecureRandom;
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
  private static final long ADDRESS_CHECK_TIMEOUT_MS = 1000;
  private static final long SAVE_INTERVAL_MS = 1000;
  private static final long CLOSE_TIMEOUT_MS = 5000;

  /** The process that answers at the advertised address. */
  enum AddressOwner {
    THIS_PROCESS,
    OTHER_PROCESS,
    UNKNOWN
  }

  private final DataDirectory directory;

  /** The identity that the directory had at the start, if any. */
  private final @Nullable ServerIdentity storedIdentity;

  private final JoinSettings settings;
  private final SeedPoller seedPoller;
  private final long nonce = new SecureRandom().nextLong();
  private final CompletableFuture<MembershipFile> membership = new CompletableFuture<>();
  private final AtomicReference<@Nullable ClusterMap> unsavedMap = new AtomicReference<>();
  private final ScheduledExecutorService executor =
      Executors.newSingleThreadScheduledExecutor(
          new DefaultThreadFactory("probekv-bootstrap", true));
  private final boolean hasSavedMembership;

  /** What the files hold, or will hold once a failed write has been repeated. */
  private volatile @Nullable MembershipFile latestFile;

  private boolean hasSaveFailed;

  /** The cluster version of the file's copy, or 0 if the next write must replace it. */
  private int copyVersion;

  /** Reads the saved identity, if any. */
  public Bootstrapper(DataDirectory directory, JoinSettings settings) throws IOException {
    String zone = settings.zone();
    String address = settings.address();
    String error = MembershipRules.checkServer(zone, address);
    if (error != null) {
      throw new IllegalArgumentException(error);
    }
    this.directory = directory;
    storedIdentity = directory.readIdentity();
    this.settings = settings;
    seedPoller = new SeedPoller(settings, nonce, storedIdentity);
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
      requireMatchingMode(saved.map());
      directory.checkSavedIdentity(saved.getIdentity());
      membership.complete(saved.requireSupportedVersion(directory.getPath(), settings));
    }
  }

  /**
   * A sole voter cannot tell its own directory from an image that predates its cluster's growth, so
   * it runs only on a server that has no peers.
   */
  private void requireMatchingMode(ClusterMap map) {
    int serverCount = map.servers().size();
    if (settings.isStandalone() && serverCount > 1) {
      throw new IllegalArgumentException(
          "%s belongs to a cluster of %d servers; start this server without --standalone"
              .formatted(directory.getPath(), serverCount));
    }
    if (!settings.isStandalone() && serverCount == 1) {
      throw new IllegalArgumentException(
          directory.getPath()
              + " belongs to a cluster of one server. If that cluster has never had another"
              + " server, add --standalone. Otherwise the directory is an old copy: start on an"
              + " empty one, with --seeds that name another member");
    }
  }

  public boolean hasSavedMembership() {
    return hasSavedMembership;
  }

  /** Answers a request about the server's identity without blocking. Returns null for any other. */
  public @Nullable Reply handleRequest(Request request) {
    if (request instanceof InspectRequest.GetVersion) {
      return new InspectReply.Version(
          ReleaseInfo.getCurrent(), isAssigned() ? getLatestFile().clusterVersion() : 0);
    }
    if (request instanceof ClusterRequest.Initialize initialize) {
      String conflict = membership.isDone() ? null : findConflict(initialize);
      if (conflict != null) {
        return Reply.Failure.of(ErrorCode.ERR, conflict);
      }
      acceptMembership(
          MembershipFile.findInPlan(initialize.clusterVersion(), initialize.plan(), settings));
      if (!membership.isDone()) {
        return Reply.Failure.of(
            ErrorCode.ERR,
            "the bootstrap plan has no server with zone "
                + settings.zone()
                + " and address "
                + settings.address());
      }
    } else if (!(request instanceof ClusterRequest.GetIdentity)) {
      return null;
    }
    if (!isAssigned()) {
      return new ClusterReply.Unassigned(
          settings.zone(), settings.address(), nonce, settings.seeds(), settings.isStandalone());
    }
    return new ClusterReply.Assigned(membership.join().plan(), nonce);
  }

  private @Nullable String findConflict(ClusterRequest.Initialize initialize) {
    String conflict = seedPoller.findClusterConflict(initialize.plan().map());
    if (conflict == null) {
      conflict =
          MembershipRules.checkFounder(
              initialize.plan().map().servers().size(), settings.isStandalone());
    }
    return conflict != null
        ? conflict
        : ReleaseInfo.getCurrent().checkVersion(initialize.clusterVersion());
  }

  private boolean isAssigned() {
    return membership.isDone() && !membership.isCompletedExceptionally();
  }

  private MembershipFile getLatestFile() {
    MembershipFile file = latestFile;
    return file != null ? file : membership.join();
  }

  private void acceptMembership(@Nullable MembershipFile file) {
    if (file != null) {
      membership.complete(file);
    }
  }

  /**
   * Throws if another process answers at the advertised address, which this one would otherwise
   * replace. Call it after the server listens. Silence is no error: fencing keeps that case safe.
   */
  public void checkAdvertisedAddress() throws IOException {
    if (hasSavedMembership && settings.isStandalone()) {
      return;
    }
    if (findAddressOwner() == AddressOwner.OTHER_PROCESS) {
      throw new IOException("another server process answers at --advertise " + settings.address());
    }
  }

  AddressOwner findAddressOwner() {
    Reply reply = callAdvertisedAddress(new ClusterRequest.GetIdentity());
    long ownerNonce;
    if (reply instanceof ClusterReply.Assigned assigned) {
      ownerNonce = assigned.nonce();
    } else if (reply instanceof ClusterReply.Unassigned unassigned) {
      ownerNonce = unassigned.nonce();
    } else {
      return AddressOwner.UNKNOWN;
    }
    return ownerNonce == nonce ? AddressOwner.THIS_PROCESS : AddressOwner.OTHER_PROCESS;
  }

  Reply callAdvertisedAddress(Request request) {
    try (ServerConnection connection =
        ServerConnection.open(settings.address(), settings.options().get())) {
      return connection
          .send(request)
          .completeOnTimeout(
              Reply.Failure.of(ErrorCode.UNAVAILABLE, "no reply"),
              ADDRESS_CHECK_TIMEOUT_MS,
              TimeUnit.MILLISECONDS)
          .join();
    }
  }

  /**
   * Blocks until the server has an identity, and saves it. Call it once, after the server listens.
   */
  @SuppressWarnings("FutureReturnValueIgnored") // Both tasks handle their own failures.
  public Assignment awaitMembership() throws IOException {
    if (!membership.isDone()) {
      LOG.info(
          "{}. Waiting for 'probekv init'{}",
          storedIdentity == null
              ? "This server belongs to no cluster"
              : "The map of " + storedIdentity + " is missing or damaged",
          settings.isStandalone() ? "" : " or for one of " + settings.seeds().size() + " seeds");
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
      requireMatchingMode(file.map());
      directory.acceptAssignedIdentity(file.getIdentity());
    }
    MembershipFile.quarantineDamagedFiles(directory.getPath());
    saveFile(file.clusterVersion(), file.map());
    directory.writeIdentity(file.getIdentity());
    executor.scheduleWithFixedDelay(
        () -> FatalErrors.runOrHalt(this::savePendingMap),
        SAVE_INTERVAL_MS,
        SAVE_INTERVAL_MS,
        TimeUnit.MILLISECONDS);

    return new Assignment(
        file.server().id(),
        file.clusterVersion(),
        file.map(),
        file.plan().nonces().contains(nonce));
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The task handles its own failures.
  private void pollSeeds() {
    if (membership.isDone() || settings.seeds().isEmpty()) {
      seedPoller.cancelProbes();
      return;
    }
    try {
      acceptMembership(seedPoller.pollNextSeed());
    } catch (RuntimeException | Error e) {
      membership.completeExceptionally(e);
    }
    executor.schedule(this::pollSeeds, SEED_RETRY_MS, TimeUnit.MILLISECONDS);
  }

  /**
   * Saves {@code map} within about a second, without blocking. On a member of the placement group,
   * a map with a new server blocks until it is durable: after a power loss, that group may wait for
   * the new server, whose join only a saved map can then answer. So does a new cluster epoch.
   */
  public void saveMap(ClusterMap map) {
    MembershipFile saved = getLatestFile();
    if (map.getEpochId() != saved.map().getEpochId()) {
      saveEpoch(map);
      return;
    }
    unsavedMap.set(map);
    if (map.placementGroup().hasMember(saved.server().id()) && map.hasServerOutside(saved.map())) {
      savePendingMap();
    }
  }

  /** Throws if a write fails, because a restart would take the new logs into the previous epoch. */
  private synchronized void saveEpoch(ClusterMap map) {
    unsavedMap.set(null);
    copyVersion = 0;
    saveFile(getLatestFile().clusterVersion(), map);
    if (hasSaveFailed) {
      throw new IllegalStateException(
          "cannot save cluster epoch %s in %s, whose disk may be full"
              .formatted(ClusterEpoch.formatId(map.getEpochId()), directory.getPath()));
    }
  }

  /** Blocks until {@code clusterVersion} is durable. If the disk is full, it is saved later. */
  public synchronized void saveClusterVersion(int clusterVersion) {
    LOG.info("The cluster version is now {}", clusterVersion);
    saveFile(clusterVersion, getLatestFile().map());
  }

  private synchronized void savePendingMap() {
    ClusterMap map = unsavedMap.getAndSet(null);
    if (map != null) {
      saveFile(getLatestFile().clusterVersion(), map);
    }
  }

  private synchronized void saveFile(int clusterVersion, ClusterMap map) {
    MembershipFile file =
        new MembershipFile(
            clusterVersion, membership.join().server(), map, membership.join().plan());
    try {
      file.writeTo(directory.getPath(), copyVersion != clusterVersion);
      copyVersion = clusterVersion;
      hasSaveFailed = false;
    } catch (IOException e) {
      // A full disk must not stop the server; the next interval tries again.
      unsavedMap.compareAndSet(null, file.map());
      if (!hasSaveFailed) {
        LOG.warn("Cannot save the cluster map: {}", Printable.escapeText(e.toString()));
      }
      hasSaveFailed = true;
    }
    latestFile = file;
  }

  @Override
  public void close() {
    if (executor.isShutdown()) {
      return;
    }
    executor.execute(seedPoller::cancelProbes);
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
