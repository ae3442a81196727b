package io.probekv.process;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.probekv.cli.cluster.ClusterSettings;
import io.probekv.cli.cluster.LocalCluster;
import io.probekv.client.ClientOptions;
import io.probekv.client.ProbeKvClient;
import io.probekv.client.TransactionOptions;
import io.probekv.protocol.Key;
import io.probekv.protocol.Write;
import io.probekv.protocol.client.ClusterRequest;
import io.probekv.protocol.client.InspectRequest;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.cluster.ClusterEpoch;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.wire.Handshake;
import io.probekv.server.storage.ServerIdentity;
import io.probekv.server.storage.StorageSettings;
import io.probekv.transport.ClientThreads;
import io.probekv.transport.ClusterDiscovery;
import io.probekv.transport.Connection;
import io.probekv.transport.ConnectionOptions;
import io.probekv.transport.KnownEpoch;
import io.probekv.transport.NettyRuntime;
import io.probekv.transport.ServerConnection;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Clients and {@code status} after the loss of servers 2 and 3 has been accepted. */
@Timeout(180)
final class ClusterEpochProcessTest {
  private static final List<Integer> LOST_SERVER_IDS = List.of(2, 3);
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  private LocalCluster cluster;

  @BeforeEach
  void startCluster() throws IOException {
    cluster = LocalCluster.startTemporary(new ClusterSettings(3, 1, 0, 0, "", 1, 256, List.of()));
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void clientRefusesAReturningMajorityOfTheLostLog() throws IOException {
    try (ProbeKvClient client = ProbeKvClient.connect(cluster.getConnectString())) {
      writeKey(client, "lost");
      assertThat(captureStatus()).doesNotContain("epoch");
      assertThat(captureStatus("--json")).doesNotContain("epoch");
      acceptLoss();
      assertThat(captureStatus()).contains("Cluster epoch 1,");
      assertThat(captureStatus("--json")).contains("\"cluster_epoch\":1,");
      writeKey(client, "accepted");

      startLostServersAlone();

      assertThatThrownBy(() -> readKey(client)).hasMessageContaining("UNAVAILABLE");
      assertThatThrownBy(() -> readKey(ClientOptions.DEFAULT.withMinClusterEpoch(1)))
          .hasMessageContaining("UNAVAILABLE");
      assertThat(readKey(ClientOptions.DEFAULT)).isEqualTo("lost");
    }
  }

  @Test
  void refusedPlanOfASecondOperatorIsNotLoggedAsAnAcceptedLoss() throws IOException {
    List<String> addresses = List.of(cluster.getServer(1).address());
    ClusterMap map = ClusterDiscovery.fetchMap(addresses, ConnectionOptions.DEFAULT);
    ClusterEpoch epoch = new ClusterEpoch(ClusterEpoch.createId(1, 7), List.of(), map.version());
    acceptLoss();

    List<Reply> replies =
        ServerConnection.sendToAll(
            addresses,
            ConnectionOptions.DEFAULT,
            new ClusterRequest.StartEpoch(map.mergeEpochs(List.of(epoch)), List.of()),
            TIMEOUT);

    assertThat(replies).singleElement().asString().contains("since the listing");
    assertThat(getDataDirectory(1, ".log")).content().doesNotContain("independently");
  }

  /** The connection has no timer, so it sends no ping after its first. */
  @Test
  void openConnectionLearnsTheEpochBeforeItsNextReply() throws Exception {
    EventLoopGroup loops = ClientThreads.createLoops(1);
    try {
      EventLoop loop = loops.next();
      KnownEpoch epoch = new KnownEpoch();
      Connection connection =
          loop.submit(
                  () ->
                      new Connection(
                          new NettyRuntime(loop, null),
                          cluster.getServer(1).address(),
                          ConnectionOptions.DEFAULT,
                          new Handshake.Client(0, 0),
                          true))
              .get();
      loop.execute(() -> connection.requireClusterMember(epoch));
      awaitReply(loop, connection);
      acceptLoss();
      assertThat(epoch.getId()).isZero();

      awaitReply(loop, connection);

      assertThat(ClusterEpoch.getNumber(epoch.getId())).isEqualTo(1);
    } finally {
      ClientThreads.stopLoops(loops);
    }
  }

  private static void awaitReply(EventLoop loop, Connection connection) {
    CompletableFuture<Reply> reply = new CompletableFuture<>();
    loop.execute(() -> connection.send(new InspectRequest.GetVersion(), false, reply::complete));
    assertThat(reply.join()).isNotInstanceOf(Reply.Failure.class);
  }

  /** Keeps the lost data directories under another name. */
  private void acceptLoss() throws IOException {
    await().atMost(TIMEOUT).until(() -> runCommand("status", "--check").exitCode() == 0);
    for (int serverId : LOST_SERVER_IDS) {
      cluster.killServer(serverId);
    }
    for (int serverId : LOST_SERVER_IDS) {
      Files.move(getDataDirectory(serverId, ""), getDataDirectory(serverId, ".lost"));
    }
    for (int serverId : LOST_SERVER_IDS) {
      cluster.startServer(serverId);
    }
    String listing =
        await()
            .atMost(TIMEOUT)
            .until(() -> runCommand("accept-loss").output(), text -> text.contains("--shards 0,1"));
    runCommand(listing.replaceAll("(?s).*repeat the command with", "accept-loss").trim())
        .assertExitCode(0);
    cluster.waitUntilReady();
  }

  /** They return on rebooted machines, which have no sync counters. */
  private void startLostServersAlone() throws IOException {
    long clusterId =
        ClusterDiscovery.fetchMap(
                List.of(cluster.getServer(1).address()), ConnectionOptions.DEFAULT)
            .clusterId();
    cluster.killServers();
    for (int serverId : LOST_SERVER_IDS) {
      cluster.wipeServer(serverId);
      Files.move(getDataDirectory(serverId, ".lost"), getDataDirectory(serverId, ""));
      Files.delete(StorageSettings.resolveSyncCounterFile(new ServerIdentity(clusterId, serverId)));
      cluster.startServer(serverId);
    }
    await()
        .atMost(TIMEOUT)
        .ignoreExceptions()
        .until(
            () -> {
              LOST_SERVER_IDS.forEach(serverId -> runCommand("trust-disk", "--server=" + serverId));
              return readKey(ClientOptions.DEFAULT).equals("lost");
            });
  }

  private Path getDataDirectory(int serverId, String suffix) {
    return Path.of(cluster.getServer(serverId).dataDir() + suffix);
  }

  private static void writeKey(ProbeKvClient client, String value) {
    client.write(List.of(new Write.Put(Key.of("key"), value.getBytes(UTF_8), 0)));
  }

  private String captureStatus(String... options) {
    return CommandResult.captureOutput(
        Stream.concat(
                Stream.of("status", "--connect=" + cluster.getConnectString()), Stream.of(options))
            .toArray(String[]::new));
  }

  private String readKey(ClientOptions options) {
    try (ProbeKvClient client = ProbeKvClient.connect(cluster.getConnectString(), options)) {
      return readKey(client);
    }
  }

  private static String readKey(ProbeKvClient client) {
    TransactionOptions options =
        TransactionOptions.READ_ONLY.withRetryTimeout(Duration.ofSeconds(5));
    return new String(client.getAllAsync(options, List.of(Key.of("key"))).join().get(0), UTF_8);
  }

  private CommandResult runCommand(String... arguments) {
    return CommandResult.runCommand(
        (String.join(" ", arguments) + " --connect=" + cluster.getConnectString()).split(" ", -1));
  }
}
