package io.probekv.cli.cluster;

import io.probekv.cli.admin.ClusterInitializer;
import io.probekv.server.command.OptionChecks;
import io.probekv.server.storage.ServerIdentity;
import io.probekv.server.storage.StorageSettings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A cluster of server processes on loopback, with its data in one directory. Server ids start at 1.
 */
public final class LocalCluster implements AutoCloseable {

  /** What happens to the servers and their data when the starting process ends. */
  private enum Lifetime {
    DETACHED,
    ATTACHED,
    TEMPORARY
  }

  private final Path directory;
  private final ClusterSettings settings;
  private final Lifetime lifetime;
  private final List<LocalServer> servers = new CopyOnWriteArrayList<>();
  private boolean initialized;
  private List<String> extraJvmOptions = List.of();

  /** 0 unless this instance initialized the cluster. */
  private volatile long clusterId;

  private LocalCluster(Path directory, ClusterFile file, Lifetime lifetime) throws IOException {
    this.directory = directory.toRealPath();
    this.settings = file.settings();
    this.lifetime = lifetime;
    this.initialized = file.initialized();
    // Paths are derived again, so that a copied directory never refers to the original's data.
    for (int index = 0; index < settings.serverCount(); index++) {
      long pid = index < file.servers().size() ? file.servers().get(index).pid() : 0;
      servers.add(LocalServer.create(this.directory, settings.basePort(), index + 1, pid));
    }
  }

  /**
   * Starts a cluster whose servers exit with this process. An existing directory keeps its
   * settings.
   */
  public static LocalCluster start(Path directory, ClusterSettings settings) throws IOException {
    return startAttached(directory, settings, Lifetime.ATTACHED, List.of());
  }

  /** Starts a cluster in a temporary directory, which {@link #close} or the JVM's exit deletes. */
  public static LocalCluster startTemporary(ClusterSettings settings) throws IOException {
    return startAttached(
        Files.createTempDirectory("probekv-"), settings, Lifetime.TEMPORARY, List.of());
  }

  /**
   * Like {@link #startTemporary}, for servers that run too briefly to repay the optimizing
   * compiler.
   */
  public static LocalCluster startShortLived(ClusterSettings settings) throws IOException {
    Path directory = Files.createTempDirectory("probekv-");
    List<String> jvmOptions = List.of("-XX:TieredStopAtLevel=1");
    return startAttached(directory, settings, Lifetime.TEMPORARY, jvmOptions);
  }

  /** Opens an existing cluster. Servers started through the result outlive this process. */
  public static LocalCluster open(Path directory) throws IOException {
    if (!Files.exists(directory.resolve(ClusterFile.NAME))) {
      throw new IOException(directory + " contains no " + ClusterFile.NAME);
    }
    return new LocalCluster(directory, ClusterFile.readFrom(directory), Lifetime.DETACHED);
  }

  static LocalCluster openOrCreateDetached(Path directory, ClusterSettings settings)
      throws IOException {
    return openOrCreate(directory, settings, Lifetime.DETACHED);
  }

  /**
   * Returns false after a first start whose servers rejected their settings, so that the next start
   * replaces them.
   */
  static boolean existsIn(Path directory) throws IOException {
    return Files.exists(directory.resolve(ClusterFile.NAME))
        && (ClusterFile.readFrom(directory).initialized()
            || open(directory).servers.stream()
                .anyMatch(server -> Files.exists(Path.of(server.dataDir()))));
  }

  private static LocalCluster openOrCreate(
      Path directory, ClusterSettings settings, Lifetime lifetime) throws IOException {
    if (settings.serverCount() == 2 && !existsIn(directory)) {
      throw new IllegalArgumentException(
          "--servers must be 1 for a standalone server, or at least 3 for a replicated cluster, not 2");
    }
    Files.createDirectories(directory);
    ClusterFile file =
        existsIn(directory)
            ? ClusterFile.readFrom(directory)
            : new ClusterFile(List.of(), settings.resolveDefaults(), false);
    return new LocalCluster(directory, file, lifetime);
  }

  private static LocalCluster startAttached(
      Path directory, ClusterSettings settings, Lifetime lifetime, List<String> extraJvmOptions)
      throws IOException {
    LocalCluster cluster = openOrCreate(directory, settings, lifetime);
    cluster.extraJvmOptions = extraJvmOptions;
    Runtime.getRuntime().addShutdownHook(new Thread(cluster::close));
    try {
      cluster.startServers();
    } catch (IOException | RuntimeException e) {
      cluster.close();
      throw e;
    }
    return cluster;
  }

  public ClusterSettings getSettings() {
    return settings;
  }

  public List<LocalServer> getServers() {
    return List.copyOf(servers);
  }

  public LocalServer getServer(int serverId) {
    OptionChecks.requireRange("--server", serverId, 1, servers.size());
    return servers.get(serverId - 1);
  }

  /** Returns every server's address, separated by commas. */
  public String getConnectString() {
    return servers.stream().map(LocalServer::address).collect(Collectors.joining(","));
  }

  public boolean isRunning(int serverId) {
    return ServerProcesses.findProcess(getServer(serverId)).isPresent();
  }

  /** Starts the servers that are not running, and returns when every shard has a leader. */
  public void startServers() throws IOException {
    startProcesses(getServerIds().filter(id -> !isRunning(id)).toArray());
    if (!initialized) {
      clusterId =
          ClusterInitializer.initializeCluster(
                  servers.stream().map(LocalServer::address).toList(),
                  settings.shardCount(),
                  ServerWaits.START_TIMEOUT,
                  settings.createClientOptions())
              .clusterId();
      initialized = true;
      saveFile();
    }
    waitUntilReady();
  }

  /** Starts one server unless it is running, and returns once it listens. */
  public void startServer(int serverId) throws IOException {
    if (!isRunning(serverId)) {
      startProcesses(serverId);
    }
  }

  /** Waits until every server's replicas have recovered and know their leaders. */
  public void waitUntilReady() throws IOException {
    for (LocalServer server : servers) {
      ServerWaits.waitForEndpoint(server, "/ready");
    }
  }

  /** Makes the next start of a stopped server one after a reboot. */
  public void deleteSyncCounter(int serverId) throws IOException {
    Files.deleteIfExists(
        StorageSettings.resolveSyncCounterFile(new ServerIdentity(clusterId, serverId)));
  }

  /** Sends SIGTERM and waits for the exit. */
  public void stopServer(int serverId) throws IOException {
    endProcesses(ProcessHandle::destroy, serverId);
  }

  /** Sends SIGTERM to every server and waits for the exits. */
  public void stopServers() throws IOException {
    endProcesses(ProcessHandle::destroy, getServerIds().toArray());
  }

  /** Sends SIGKILL and waits for the exit. */
  public void killServer(int serverId) throws IOException {
    endProcesses(ProcessHandle::destroyForcibly, serverId);
  }

  /** Sends SIGKILL to every server at once and waits for the exits. */
  public void killServers() throws IOException {
    endProcesses(ProcessHandle::destroyForcibly, getServerIds().toArray());
  }

  public void pauseServer(int serverId) throws IOException {
    ServerProcesses.sendSignal(getServer(serverId), "STOP");
  }

  public void resumeServer(int serverId) throws IOException {
    ServerProcesses.sendSignal(getServer(serverId), "CONT");
  }

  /** Kills the server and deletes its data directory. */
  public void wipeServer(int serverId) throws IOException {
    killServer(serverId);
    FileTrees.deleteTree(Path.of(getServer(serverId).dataDir()));
  }

  /**
   * Within 100 ms, the server drops what it sends to exactly {@code peerIds}. Clients are
   * unaffected.
   */
  public void blockPeers(int serverId, Collection<Integer> peerIds) throws IOException {
    ClusterFile.replaceFile(
        getServer(serverId).getBlockedPeersFile(),
        peerIds.stream().map(id -> id + "\n").collect(Collectors.joining()));
  }

  /**
   * Separates {@code serverIds} from the other servers in both directions, replacing any partition.
   */
  public void partitionServers(Collection<Integer> serverIds) throws IOException {
    for (LocalServer server : servers) {
      blockPeers(
          server.id(),
          getServerIds()
              .filter(id -> serverIds.contains(id) != serverIds.contains(server.id()))
              .boxed()
              .toList());
    }
  }

  public void healPartition() throws IOException {
    partitionServers(List.of());
  }

  /** Kills the servers of a cluster from {@link #start} or {@link #startTemporary}. */
  @Override
  public synchronized void close() {
    try {
      if (lifetime != Lifetime.DETACHED) {
        killServers();
      }
      if (lifetime == Lifetime.TEMPORARY) {
        FileTrees.deleteTree(directory);
        for (LocalServer server : servers) {
          deleteSyncCounter(server.id());
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private IntStream getServerIds() {
    return IntStream.rangeClosed(1, servers.size());
  }

  private synchronized void saveFile() throws IOException {
    new ClusterFile(servers, settings, initialized).writeTo(directory);
  }

  private void startProcesses(int... serverIds) throws IOException {
    for (int serverId : serverIds) {
      ServerWaits.waitForFreePorts(getServer(serverId));
    }
    for (int serverId : serverIds) {
      long pid =
          ServerProcesses.startProcess(
              getServer(serverId),
              settings,
              extraJvmOptions,
              getConnectString(),
              lifetime == Lifetime.DETACHED);
      servers.set(serverId - 1, LocalServer.create(directory, settings.basePort(), serverId, pid));
      saveFile();
    }
    for (int serverId : serverIds) {
      ServerWaits.waitForEndpoint(getServer(serverId), "/health");
    }
  }

  private void endProcesses(Consumer<ProcessHandle> sendSignal, int... serverIds)
      throws IOException {
    List<LocalServer> running =
        Arrays.stream(serverIds).filter(this::isRunning).mapToObj(this::getServer).toList();
    running.forEach(server -> ServerProcesses.findProcess(server).ifPresent(sendSignal));
    for (LocalServer server : running) {
      ServerWaits.waitForExit(server);
    }
  }
}
