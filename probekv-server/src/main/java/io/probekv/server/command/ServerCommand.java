package io.probekv.server.command;

import static io.probekv.server.command.OptionChecks.requireRange;

import io.probekv.core.node.NodeSettings;
import io.probekv.core.placement.PlacementSettings;
import io.probekv.core.stripe.StripeSettings;
import io.probekv.core.txn.context.TxnSettings;
import io.probekv.server.Server;
import io.probekv.server.ServerSettings;
import io.probekv.server.backup.ObjectStoreOptions;
import io.probekv.server.loop.FatalErrors;
import io.probekv.server.loop.PacketPacer;
import io.probekv.server.net.Listener;
import io.probekv.server.storage.StorageSettings;
import io.probekv.transport.Addresses;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code probekv server}. */
@Command(
    name = "server",
    showDefaultValues = true,
    description =
        "Run one server in the foreground. An empty one joins through --seeds, or waits for 'probekv init'.")
public final class ServerCommand implements Callable<Integer> {
  private static final int HEAP_MB = (int) (Runtime.getRuntime().maxMemory() >> 20);

  /** The heap that the young generation and all bounded buffers need at full load. */
  private static final int WORKING_HEAP_MB = 1280;

  private static final int MAX_TIMEOUT_MS = 86_400_000;

  @Option(
      names = "--data-dir",
      required = true,
      paramLabel = "DIR",
      description = "Data directory; created if missing.")
  @Nullable Path dataDirectory;

  @Option(
      names = "--zone",
      required = true,
      paramLabel = "NAME",
      description = "Failure domain. A shard has one replica per zone.")
  @Nullable String zone;

  @Option(
      names = "--listen",
      paramLabel = "HOST:PORT",
      description = "Address for peers and Java clients. RESP uses PORT+1 and HTTP PORT+2.")
  String listen = "127.0.0.1:7400";

  @Option(
      names = "--advertise",
      paramLabel = "HOST:PORT",
      description = "Address at which others reach this server (default: --listen).")
  @Nullable String advertise;

  @Option(
      names = "--seeds",
      split = ",",
      paramLabel = "HOST:PORT",
      description = "Members through which an empty server joins.")
  List<String> seeds = new ArrayList<>();

  @Option(
      names = "--new-zone",
      description = "Allow joining a cluster of three or more zones with another zone.")
  boolean allowsNewZone;

  @Option(
      names = "--standalone",
      description =
          "Be a cluster of one server, without replicas, that never grows. Needed at every start.")
  boolean isStandalone;

  @Option(
      names = "--sync-counter-dir",
      paramLabel = "DIR",
      description = "A tmpfs directory that outlives the process; by default /dev/shm.")
  @Nullable Path syncCounterDirectory;

  @Option(
      names = "--tls-dir",
      paramLabel = "DIR",
      description =
          "The server directory of 'probekv certs create'. Turns on TLS and authentication.")
  @Nullable Path tlsDirectory;

  /**
   * Saves two thirds of the CPU time of TLS records, and more of handshakes. It is off because it
   * refuses clients' P-521 and Ed25519 keys; turn it on if no RESP client has one. See
   * journal/decisions/tls-cost.md.
   */
  @Option(
      names = "--resp-native-tls",
      description = "Use BoringSSL on the RESP port. It accepts only RSA, P-256 and P-384 keys.")
  boolean usesNativeRespTls;

  @Option(
      names = "--expose-user-metrics",
      description = "With --tls-dir, show user names and labels on the unauthenticated HTTP port.")
  boolean exposesUserMetrics;

  @Option(
      names = "--audit-log",
      paramLabel = "FILE",
      description = "Append logins, denials, changes and exports to FILE, as JSON lines.")
  @Nullable Path auditLogFile;

  @Mixin ObjectStoreOptions objectStore = new ObjectStoreOptions();

  @Option(
      names = "--insecure",
      description = "Allow an address other than loopback without --tls-dir.")
  boolean isInsecure;

  @Option(
      names = "--loops",
      paramLabel = "N",
      description = "Event loops; by default three quarters of the CPUs.")
  int loopCount = Math.max(1, Math.min(16, Runtime.getRuntime().availableProcessors() * 3 / 4));

  @Option(
      names = "--max-packet-rate",
      paramLabel = "N",
      description = "Packets a second above which messages wait up to 5 ms to share packets.")
  int maxPacketRate = PacketPacer.DEFAULT_PACKET_RATE;

  @Option(
      names = "--cache-mb",
      paramLabel = "MIB",
      description = "Key cache inside the Java heap; by default a quarter to half of it.")
  int cacheMb = Math.max(HEAP_MB / 4, Math.min(HEAP_MB / 2, HEAP_MB - WORKING_HEAP_MB));

  @Option(
      names = "--striping",
      arity = "1",
      paramLabel = "true|false",
      description = "Whether hot counters are spread over shards; false is for comparisons.")
  boolean usesStriping = true;

  @Option(
      names = "--storage-memory-mb",
      paramLabel = "MIB",
      description = "The store's memory, outside the Java heap.")
  int storageMemoryMb = Math.max(128, Math.min(1024, HEAP_MB / 2));

  @Option(
      names = "--lock-timeout-ms",
      paramLabel = "MS",
      description = "Limit of one lock wait, unless the transaction sets one.")
  int lockTimeoutMs = TxnSettings.DEFAULT.lockTimeoutMs();

  @Option(
      names = "--idle-timeout-ms",
      paramLabel = "MS",
      description = "Limit between two requests of a transaction.")
  int idleTimeoutMs = TxnSettings.DEFAULT.idleTimeoutMs();

  @Option(
      names = "--max-transaction-ms",
      paramLabel = "MS",
      description = "Limit of a transaction that takes locks.")
  int maxDurationMs = TxnSettings.DEFAULT.maxDurationMs();

  @Option(
      names = "--slow-threshold-ms",
      paramLabel = "MS",
      description = "Duration from which 'probekv slow-log' shows a transaction.")
  int slowThresholdMs = TxnSettings.DEFAULT.slowThresholdMs();

  @Option(
      names = "--max-open-transactions",
      paramLabel = "N",
      description = "Open transactions per loop; more get OVERLOADED.")
  int maxOpenTransactions = TxnSettings.DEFAULT.maxOpenTransactions();

  @Option(
      names = "--rebuild-delay-ms",
      paramLabel = "MS",
      description = "How long a server is silent before its replicas are rebuilt.")
  long rebuildDelayMs = PlacementSettings.DEFAULT.rebuildDelayMs();

  @Option(names = "--no-balancing", description = "Do not move or split shards to even out load.")
  boolean isBalancingDisabled;

  @Option(
      names = "--zone-rtt-ms",
      paramLabel = "X",
      description = "For tests: added round-trip time between zones.")
  double zoneRttMs;

  @Option(
      names = "--blocked-peers-file",
      paramLabel = "FILE",
      description = "For tests: drop messages to the server ids in FILE, one per line.")
  @Nullable Path blockedPeersFile;

  @Option(
      names = "--exit-with-pid",
      paramLabel = "PID",
      description = "For tests: exit when that process does.")
  @Nullable Long parentPid;

  @Override
  public Integer call() throws IOException, InterruptedException {
    ServerSettings settings = createSettings();
    Thread.setDefaultUncaughtExceptionHandler((thread, error) -> FatalErrors.haltProcess(error));
    if (parentPid != null) {
      var unused =
          ProcessHandle.of(parentPid)
              .orElseThrow(
                  () ->
                      new IllegalArgumentException(
                          "--exit-with-pid " + parentPid + " is not running"))
              .onExit()
              .thenRun(() -> Runtime.getRuntime().halt(1));
    }
    Server server = new Server(settings);
    Runtime.getRuntime().addShutdownHook(new Thread(server::stop, "shutdown"));
    server.start();
    // The process ends through a signal or a fatal error.
    Thread.currentThread().join();
    return 0;
  }

  private ServerSettings createSettings() throws IOException {
    if (zone == null || !zone.matches("[A-Za-z0-9_.-]{1,64}")) {
      throw new IllegalArgumentException(
          "--zone '" + zone + "' must be 1 to 64 letters, digits, '_', '.' or '-'");
    }
    requireRange("--max-packet-rate", maxPacketRate, 100, 10_000_000);
    requireRange("--loops", loopCount, 1, 64);
    requireRange("--storage-memory-mb", storageMemoryMb, 64, 1 << 20);
    requireRange("--zone-rtt-ms", zoneRttMs, 0, 1000);
    String advertisedAddress = Objects.requireNonNullElse(advertise, listen);
    List<String> seedAddresses = seeds.stream().map(String::strip).toList();
    Stream.concat(Stream.of(advertisedAddress), seedAddresses.stream())
        .forEach(Addresses::parseAddress);
    if (isStandalone && !List.of(listen, advertisedAddress).containsAll(seedAddresses)) {
      throw new IllegalArgumentException(
          "a --standalone server has no peers, but --seeds names "
              + seedAddresses
              + "; remove one of the two options");
    }
    return new ServerSettings(
        Objects.requireNonNull(dataDirectory),
        zone,
        resolveListenAddress(),
        advertisedAddress,
        isStandalone ? List.of() : seedAddresses,
        allowsNewZone,
        isStandalone,
        tlsDirectory,
        usesNativeRespTls,
        exposesUserMetrics,
        auditLogFile,
        objectStore.parseEndpoint(),
        objectStore.checkKeyFile(),
        loopCount,
        maxPacketRate,
        (long) storageMemoryMb << 20,
        resolveSyncCounterDirectory(),
        createNodeSettings(),
        zoneRttMs,
        blockedPeersFile);
  }

  /** A counter on a disk could return to an earlier value together with the data directory. */
  private Path resolveSyncCounterDirectory() throws IOException {
    if (syncCounterDirectory == null) {
      return StorageSettings.DEFAULT_SYNC_COUNTER_DIRECTORY;
    }
    if (!Files.isDirectory(syncCounterDirectory)
        || !List.of("tmpfs", "ramfs").contains(Files.getFileStore(syncCounterDirectory).type())) {
      throw new IllegalArgumentException(
          "--sync-counter-dir " + syncCounterDirectory + " must be an existing directory on tmpfs");
    }
    return syncCounterDirectory;
  }

  private InetSocketAddress resolveListenAddress() {
    InetSocketAddress parsed = Addresses.parseAddress(listen);
    requireRange("--listen port", parsed.getPort(), 1, 65_533);
    InetSocketAddress address = new InetSocketAddress(parsed.getHostString(), parsed.getPort());
    if (address.isUnresolved()) {
      throw new IllegalArgumentException(
          "--listen host '" + parsed.getHostString() + "' is unknown");
    }
    if (isInsecure && tlsDirectory != null) {
      throw new IllegalArgumentException("--insecure and --tls-dir exclude each other");
    }
    if (!address.getAddress().isLoopbackAddress() && tlsDirectory == null && !isInsecure) {
      throw new IllegalArgumentException(
          "--listen "
              + listen
              + " is reachable from other machines; add --tls-dir, or --insecure to run without authentication");
    }
    if (address.getAddress().isAnyLocalAddress() && advertise == null) {
      throw new IllegalArgumentException("--listen " + listen + " needs --advertise HOST:PORT");
    }
    return tlsDirectory != null || isInsecure ? Listener.widenOwnHostName(address) : address;
  }

  private NodeSettings createNodeSettings() {
    requireRange("--cache-mb", cacheMb, 1, HEAP_MB / 2);
    requireRange("--lock-timeout-ms", lockTimeoutMs, 1, MAX_TIMEOUT_MS);
    requireRange("--idle-timeout-ms", idleTimeoutMs, 1, MAX_TIMEOUT_MS);
    requireRange("--max-transaction-ms", maxDurationMs, 1, MAX_TIMEOUT_MS);
    requireRange("--slow-threshold-ms", slowThresholdMs, 0, MAX_TIMEOUT_MS);
    requireRange("--max-open-transactions", maxOpenTransactions, 1, 65_536);
    requireRange("--rebuild-delay-ms", rebuildDelayMs, 1000, MAX_TIMEOUT_MS);
    PlacementSettings placement = PlacementSettings.DEFAULT;
    return NodeSettings.DEFAULT
        .withStripes(usesStriping ? StripeSettings.DEFAULT : StripeSettings.DISABLED)
        .withCacheBytes(((long) cacheMb << 20) / loopCount)
        .withTxn(
            new TxnSettings(
                lockTimeoutMs,
                idleTimeoutMs,
                maxDurationMs,
                TxnSettings.DEFAULT.commitTimeoutMs(),
                maxOpenTransactions,
                TxnSettings.DEFAULT.addWaitMs(),
                slowThresholdMs))
        .withPlacement(
            new PlacementSettings(
                rebuildDelayMs,
                placement.warmUpMs(),
                placement.balanceIntervalMs(),
                !isBalancingDisabled));
  }
}
