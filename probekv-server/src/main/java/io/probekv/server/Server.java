package io.probekv.server;

import io.netty.channel.Channel;
import io.netty.channel.EventLoopGroup;
import io.probekv.core.auth.ReportFilter;
import io.probekv.core.node.Node;
import io.probekv.core.node.ServerContext;
import io.probekv.core.placement.ActiveVersion;
import io.probekv.core.txn.Coordinator;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.client.ClusterRequest;
import io.probekv.protocol.client.InspectRequest;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.Request;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.ReleaseInfo;
import io.probekv.server.backup.BackupHost;
import io.probekv.server.backup.BackupService;
import io.probekv.server.bootstrap.AddressMonitor;
import io.probekv.server.bootstrap.Assignment;
import io.probekv.server.bootstrap.Bootstrapper;
import io.probekv.server.bootstrap.JoinSettings;
import io.probekv.server.client.LocalClient;
import io.probekv.server.feed.FeedReads;
import io.probekv.server.http.HttpEndpoints;
import io.probekv.server.loop.FatalErrors;
import io.probekv.server.loop.ServerLoop;
import io.probekv.server.loop.Sockets;
import io.probekv.server.net.BlockedPeers;
import io.probekv.server.net.ClientLoopSelector;
import io.probekv.server.net.ConnectionBudget;
import io.probekv.server.net.HandshakeHandler;
import io.probekv.server.net.Listener;
import io.probekv.server.net.LoopContext;
import io.probekv.server.net.NetworkSettings;
import io.probekv.server.net.PeerTransport;
import io.probekv.server.resp.RespPipeline;
import io.probekv.server.security.AuditFile;
import io.probekv.server.security.Authenticator;
import io.probekv.server.security.SourceCredentials;
import io.probekv.server.standby.StandbyAgent;
import io.probekv.server.storage.ClockFile;
import io.probekv.server.storage.DataDirectory;
import io.probekv.server.storage.ServerStorage;
import io.probekv.server.storage.StorageSettings;
import io.probekv.server.warmup.WarmUp;
import io.probekv.transport.Addresses;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Phaser;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One server process: wires storage, loops, state machines and ports together, and stops them in
 * order.
 */
public final class Server {
  /** The cause with which {@code /ready} fails on a removed server. */
  public static final String REMOVED_REASON = "removed from the cluster";

  private static final Logger LOG = LoggerFactory.getLogger(Server.class);
  private static final long HANDOVER_TIMEOUT_MS = 5000;

  /** After the hand-over, the server keeps redirecting requests that were already on their way. */
  private static final long REDIRECT_PERIOD_MS = 300;

  private static final long LOOP_STOP_TIMEOUT_MS = 5000;

  private final ServerSettings settings;
  private final NetworkSettings network;
  private final DataDirectory directory;
  private final Bootstrapper bootstrapper;
  private final HealthMonitor monitor;
  private final @Nullable AuditFile auditFile;
  private final List<LoopContext> loops;
  private final List<RespPipeline> respPipelines;
  private final Node[] nodes;

  /** TLS handshakes of the main port run on these threads. */
  private final EventLoopGroup acceptorGroup =
      Sockets.createAuxiliaryGroup(
          "acceptor", Math.max(1, Math.min(4, Runtime.getRuntime().availableProcessors() / 2)));

  private final EventLoopGroup httpGroup = Sockets.createAuxiliaryGroup("http", 1);
  private volatile @Nullable ServerStorage storage;
  private volatile @Nullable Inspector inspector;

  /** Only loop 0 uses it. */
  private @Nullable BackupHost backupHost;

  private final AtomicInteger respConnectionCount = new AtomicInteger();

  /** Reads the credentials, locks the data directory and starts the idle loops. */
  public Server(ServerSettings settings) throws IOException {
    this.settings = settings;
    nodes = new Node[settings.loopCount()];
    Path tlsDirectory = settings.tlsDirectory();
    monitor = new HealthMonitor(tlsDirectory == null || settings.exposesUserMetrics());
    Authenticator unaudited =
        tlsDirectory == null
            ? Authenticator.INSECURE
            : Authenticator.loadFrom(
                tlsDirectory,
                Addresses.parseAddress(settings.advertisedAddress()).getHostString(),
                monitor.getMeters());
    Path auditPath = settings.auditLogFile();
    auditFile = auditPath == null ? null : new AuditFile(auditPath, monitor.getMeters());
    if (auditFile == null) {
      AuditFile.registerFailureGauge(monitor.getMeters(), () -> 0);
    }
    Authenticator authenticator = auditFile == null ? unaudited : unaudited.withAuditLog(auditFile);
    monitor.watchCredentials(authenticator);
    network =
        new NetworkSettings(
            settings.zone(),
            settings.advertisedAddress(),
            Math.round(settings.zoneRttMs() * 1e6 / 2),
            new BlockedPeers(),
            authenticator);
    ServerStorage.loadNativeLibrary();
    JoinSettings joinSettings =
        new JoinSettings(
            settings.zone(),
            settings.advertisedAddress(),
            settings.seeds(),
            settings.allowsNewZone(),
            settings.isStandalone(),
            authenticator::createConnectionOptions);
    directory = DataDirectory.open(settings.dataDirectory());
    bootstrapper = new Bootstrapper(directory, joinSettings);
    loops =
        ServerLoop.startLoops(settings.loopCount(), monitor.getMeters()).stream()
            .map(loop -> new LoopContext(loop, authenticator, this::handleAdminRequest))
            .toList();
    loops.get(0).getLoop().getPacketPacer().setMaxPacketRate(settings.maxPacketRate());
    respPipelines = loops.stream().map(RespPipeline::new).toList();
  }

  /** Listens, waits until the server is a member of a cluster, and starts its replicas. */
  public void start() throws IOException {
    if (auditFile != null) {
      auditFile.start();
    }
    network.authenticator().watchFiles(httpGroup);
    if (settings.blockedPeersFile() != null) {
      network.blockedPeers().watchFile(settings.blockedPeersFile(), acceptorGroup);
    }
    ConnectionBudget budget = ConnectionBudget.createForProcess();
    ClientLoopSelector loopSelector = new ClientLoopSelector(loops.size());
    Listener.bindPort(
        acceptorGroup,
        settings.listenAddress(),
        budget::admitToMainPort,
        channel ->
            HandshakeHandler.acceptChannel(channel, loops, loopSelector, settings.isStandalone()));
    Listener.bindPort(
        acceptorGroup, settings.getRespAddress(), budget::admitToRespPort, this::acceptRespChannel);
    Listener.bindPort(
        httpGroup,
        settings.getHttpAddress(),
        budget::admitToHttpPort,
        channel ->
            HttpEndpoints.acceptChannel(channel, monitor::scrapeMetrics, monitor::checkReadiness));
    LOG.info(
        "Listening as {} in zone {} with {} loops, {} TLS",
        settings.advertisedAddress(),
        settings.zone(),
        loops.size(),
        settings.tlsDirectory() == null ? "without" : "with");

    if (!bootstrapper.hasSavedMembership()) {
      // The cluster would gain a member that no other can connect to.
      network.authenticator().waitUntilUsable();
    }
    if (!settings.advertisesListenAddress()) {
      bootstrapper.checkAdvertisedAddress();
    }
    Assignment assignment = bootstrapper.awaitMembership();

    network.authenticator().markMember();
    monitor.markUnready("reading the data directory");
    if (!assignment.isBootstrapping()) {
      WarmUp.loadNodeClasses();
    }
    ClockFile clockFile = new ClockFile(directory.getPath(), assignment.clusterVersion());
    ServerStorage openedStorage =
        ServerStorage.open(
            directory,
            clockFile.wasIntact(),
            loops.size(),
            StorageSettings.forMemory(settings.storageMemoryBytes())
                .withSyncCounterDirectory(settings.syncCounterDirectory()),
            monitor.getMeters(),
            FatalErrors::haltProcess);
    startNodes(assignment, openedStorage, clockFile);
    storage = openedStorage;
    inspector = new Inspector(loops, List.of(nodes), openedStorage);
    monitor.checkMembership(assignment.map(), assignment.serverId());
    monitor.markRunning(inspector);
    LOG.info(
        "Running as server {} of cluster {}",
        assignment.serverId(),
        ClusterMap.formatClusterId(assignment.map().clusterId()));
  }

  /**
   * Hands over leaderships, lets open transactions finish, and closes the storage. The process must
   * exit afterwards.
   */
  public void stop() {
    stopServing();
    if (auditFile != null) {
      auditFile.stop();
    }
  }

  private void stopServing() {
    ServerStorage openedStorage = storage;
    if (openedStorage == null) {
      return;
    }
    monitor.markUnready("shutting down");
    handOverWork();
    var unused = acceptorGroup.shutdownGracefully(0, 0, TimeUnit.MILLISECONDS);
    bootstrapper.close();
    // Closing RocksDB under a running loop would crash; exiting without closing it is safe.
    if (loops.stream().allMatch(context -> context.getLoop().stopLoop(LOOP_STOP_TIMEOUT_MS))) {
      try {
        openedStorage.close();
      } catch (IOException e) {
        LOG.warn("Could not close the storage; the next start replays the log", e);
      }
    }
    LOG.info("Stopped");
  }

  private void startNodes(Assignment assignment, ServerStorage openedStorage, ClockFile clockFile) {
    openedStorage.getShardSizes().selectShards(assignment.map(), assignment.serverId());
    openedStorage.setClusterVersion(assignment.clusterVersion());
    AddressMonitor addressMonitor = new AddressMonitor(bootstrapper, assignment);
    addressMonitor.start();
    ServerContext shared =
        new ServerContext(
            settings.node(),
            assignment.map(),
            new ActiveVersion(
                ReleaseInfo.getCurrent(),
                assignment.clusterVersion(),
                clusterVersion -> {
                  bootstrapper.saveClusterVersion(clusterVersion);
                  openedStorage.setClusterVersion(clusterVersion);
                },
                FatalErrors::haltWithReason),
            clockFile,
            assignment.isBootstrapping(),
            map -> {
              bootstrapper.saveMap(map);
              addressMonitor.setMap(map);
              monitor.checkMembership(map, assignment.serverId());
              openedStorage.getShardSizes().selectShards(map, assignment.serverId());
            });
    SSLContext clientContext = network.authenticator().createClientContext();
    LocalClient localClient =
        new LocalClient(settings.advertisedAddress(), assignment.map().clusterId(), clientContext);
    FeedReads feedReads = new FeedReads(localClient);
    StandbyAgent standbyAgent =
        StandbyAgent.createForServer(
            localClient,
            new SourceCredentials(settings.tlsDirectory(), clientContext),
            monitor.getMeters());
    // All nodes exist before any starts, and all have started before any loop ends its turn.
    Phaser barrier = new Phaser(loops.size() + 1);
    for (LoopContext context : loops) {
      ServerLoop loop = context.getLoop();
      loop.execute(
          () -> {
            PeerTransport transport =
                new PeerTransport(
                    loop, network, () -> getNode(context).getRouter().getClusterMap());
            loop.attachNetwork(
                assignment.serverId(),
                settings.isStandalone() ? (serverId, message) -> {} : transport::sendMessage,
                transport::checkUnreachable);
            loop.attachSlowSenders(transport::isReceivingSlowMessage);
            loop.attachNoticeSender(transport::sendLongTurnNotices);
            Node node =
                new Node(
                    loop,
                    openedStorage.openLogStore(loop, loop),
                    openedStorage.openStore(loop),
                    shared);
            nodes[loop.getLoopIndex()] = node;
            barrier.arriveAndAwaitAdvance();
            loop.attachReceiver(respPipelines.get(loop.getLoopIndex()).attachNode(node));
            loop.attachClusterVersion(node::getClusterVersion);
            respPipelines.get(loop.getLoopIndex()).attachFeed(feedReads);
            loop.attachPrefetcher(node::prefetchMessages);
            node.start();
            standbyAgent.watchShards(loop, node);
            if (loop.getLoopIndex() == 0) {
              backupHost =
                  new BackupHost(
                      loop,
                      node.getPlacement(),
                      new BackupService.Settings(
                          assignment.serverId(),
                          settings.advertisedAddress(),
                          assignment.map().clusterId(),
                          clientContext,
                          settings.s3Endpoint(),
                          settings.backupKeyFile(),
                          this::sampleQueueingDelayMicros));
              node.getPlacement()
                  .setWarmUp(onDone -> WarmUp.startThread(() -> loop.execute(onDone)));
            }
            context.setMember(
                new LoopContext.Member(
                    assignment.map().clusterId(),
                    assignment.serverId(),
                    node::getClusterVersion,
                    node.getCoordinator(),
                    transport));
            barrier.arriveAndAwaitAdvance();
          });
    }
    barrier.arriveAndAwaitAdvance();
    barrier.arriveAndAwaitAdvance();
  }

  private int sampleQueueingDelayMicros() {
    return loops.stream()
        .mapToInt(context -> context.getLoop().sampleQueueingDelayMicros())
        .max()
        .orElse(0);
  }

  private void handOverWork() {
    LOG.info("Handing over leaderships and draining transactions");
    CountDownLatch remainingLoops = new CountDownLatch(loops.size());
    loops.forEach(
        context ->
            context.getLoop().execute(() -> getNode(context).handOver(remainingLoops::countDown)));
    try {
      if (remainingLoops.await(HANDOVER_TIMEOUT_MS, TimeUnit.MILLISECONDS)) {
        Thread.sleep(REDIRECT_PERIOD_MS);
      } else {
        LOG.info("Leaderships or transactions remain after {} ms", HANDOVER_TIMEOUT_MS);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void acceptRespChannel(Channel channel) {
    LoopContext context =
        loops.get(Math.floorMod(respConnectionCount.getAndIncrement(), loops.size()));
    Listener.moveChannel(
        channel,
        context.getLoop(),
        () -> {
          network.authenticator().secureChannel(channel, settings.usesNativeRespTls());
          respPipelines.get(context.getLoop().getLoopIndex()).install(channel.pipeline());
        });
  }

  private void handleAdminRequest(
      LoopContext context, Request request, ReportFilter filter, Consumer<Reply> onReply) {
    Reply identityReply = bootstrapper.handleRequest(request);
    Inspector runningInspector = inspector;
    if (identityReply != null) {
      onReply.accept(identityReply);
    } else if (runningInspector == null) {
      onReply.accept(Coordinator.NOT_STARTED);
    } else if (request instanceof ClusterRequest.ProcessRanges ranges) {
      loops
          .get(0)
          .getLoop()
          .execute(
              () -> {
                Reply reply = Objects.requireNonNull(backupHost).processRanges(ranges);
                context.getLoop().execute(() -> onReply.accept(reply));
              });
    } else if (request instanceof ClusterRequest clusterRequest) {
      getNode(context).handleClusterRequest(clusterRequest, onReply);
    } else {
      var unused =
          runningInspector
              .handleRequest((InspectRequest) request, filter)
              .whenCompleteAsync(
                  (reply, error) ->
                      onReply.accept(
                          error == null
                              ? reply
                              : Reply.Failure.of(ErrorCode.ERR, "the report failed: " + error)),
                  context.getLoop());
    }
  }

  private Node getNode(LoopContext context) {
    return nodes[context.getLoop().getLoopIndex()];
  }
}
