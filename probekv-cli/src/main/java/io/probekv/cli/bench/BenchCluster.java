package io.probekv.cli.bench;

import io.probekv.cli.cluster.ClusterSettings;
import io.probekv.cli.cluster.FileTrees;
import io.probekv.cli.cluster.LocalCluster;
import io.probekv.client.ClientOptions;
import io.probekv.client.ProbeKvClient;
import io.probekv.server.storage.ServerIdentity;
import io.probekv.server.storage.StorageSettings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The local cluster of one benchmark. Its servers exit with this process. */
final class BenchCluster implements AutoCloseable {
  private static final Duration FEED_RETENTION = Duration.ofSeconds(60);
  private final Path directory;
  private final boolean isTemporary;
  private final List<Path> syncCounterFiles = new ArrayList<>();
  private @Nullable LocalCluster servers;
  private ClientOptions clientOptions;

  /** Without {@code keptDirectory}, {@link #close} or the JVM's exit deletes the data. */
  BenchCluster(@Nullable Path keptDirectory, ClientOptions clientOptions) throws IOException {
    this.clientOptions = clientOptions;
    isTemporary = keptDirectory == null;
    directory =
        keptDirectory == null
            ? Files.createTempDirectory("probekv-")
            : keptDirectory.toAbsolutePath();
    Runtime.getRuntime().addShutdownHook(new Thread(this::close));
  }

  /**
   * Starts the servers of this build, or those of {@code launcher}. With {@code isProduction}, they
   * use TLS and record the change feed.
   */
  synchronized void startServers(
      ClusterSettings settings, @Nullable Path launcher, boolean isProduction) throws IOException {
    ClusterSettings complete = isProduction ? addCertificates(settings) : settings;
    servers =
        launcher == null
            ? LocalCluster.start(directory, complete)
            : startWithLauncher(launcher, complete);
    try (ProbeKvClient client = ProbeKvClient.connect(servers.getConnectString(), clientOptions)) {
      for (int serverId = 1; serverId <= servers.getServers().size(); serverId++) {
        syncCounterFiles.add(
            StorageSettings.resolveSyncCounterFile(
                new ServerIdentity(client.getClusterMap().clusterId(), serverId)));
      }
      if (isProduction) {
        client.getFeedAdmin().setRetention(FEED_RETENTION);
      }
    }
  }

  synchronized LocalCluster getServers() {
    return Objects.requireNonNull(servers);
  }

  synchronized ClientOptions getClientOptions() {
    return clientOptions;
  }

  @Override
  public synchronized void close() {
    try {
      if (servers != null) {
        servers.killServers();
      }
      if (isTemporary) {
        FileTrees.deleteTree(directory);
        for (Path file : syncCounterFiles) {
          Files.deleteIfExists(file);
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private ClusterSettings addCertificates(ClusterSettings settings) throws IOException {
    Path root = directory.resolve("certs");
    if (!Files.exists(root) && Files.exists(directory.resolve("cluster.json"))) {
      throw new IllegalArgumentException(
          "--dir " + directory + " has a cluster that payments-production did not create");
    }
    LoopbackCertificates certificates = LoopbackCertificates.openOrCreate(root);
    clientOptions = certificates.clientOptions();
    return settings.withServerArguments(
        Stream.concat(
                settings.serverArguments().stream(),
                Stream.of("--tls-dir=" + certificates.serverDirectory()))
            .toArray(String[]::new));
  }

  /** The other build's {@code cluster start} applies its own defaults and JVM options. */
  private LocalCluster startWithLauncher(Path launcher, ClusterSettings settings)
      throws IOException {
    List<String> command =
        new ArrayList<>(
            List.of(
                launcher.toAbsolutePath().toString(),
                "cluster",
                "start",
                "--dir=" + directory,
                "--servers=" + settings.serverCount(),
                "--shards=" + settings.shardCount(),
                "--base-port=" + settings.basePort(),
                "--zone-rtt-ms=" + settings.zoneRttMs(),
                "--cpus=" + settings.cpuList(),
                "--loops=" + settings.loopCount(),
                "--heap-mb=" + settings.heapMb(),
                "--server-option=exit-with-pid=" + ProcessHandle.current().pid()));
    settings
        .serverArguments()
        .forEach(argument -> command.add("--server-option=" + argument.substring("--".length())));
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    if (process.onExit().join().exitValue() != 0) {
      throw new IOException("--server-launcher " + launcher + " failed: " + output.strip());
    }
    return LocalCluster.open(directory);
  }
}
