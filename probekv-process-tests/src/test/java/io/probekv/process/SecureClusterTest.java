package io.probekv.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.probekv.cli.cluster.ClusterSettings;
import io.probekv.cli.cluster.LocalCluster;
import io.probekv.cli.cluster.LocalServer;
import io.probekv.cli.cluster.LoopbackPorts;
import io.probekv.cli.status.ClusterReport;
import io.probekv.client.ClientOptions;
import io.probekv.client.ProbeKvClient;
import io.probekv.client.TransactionOptions;
import io.probekv.client.internal.Conversions;
import io.probekv.core.auth.Role;
import io.probekv.protocol.client.TxnReply;
import io.probekv.protocol.client.TxnRequest;
import io.probekv.protocol.wire.Handshake;
import io.probekv.server.security.CredentialDirectory;
import io.probekv.transport.Addresses;
import io.probekv.transport.ServerConnection;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import javax.net.ssl.SSLContext;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import redis.clients.jedis.Jedis;

/** Authentication, monitoring and maintenance of three server processes that use TLS. */
@Timeout(240)
final class SecureClusterTest {
  @TempDir static Path directory;
  private static LocalCluster cluster;

  @BeforeAll
  static void startCluster() throws IOException {
    CredentialDirectory credentials = CredentialDirectory.create(directory, List.of("127.0.0.1"));
    for (Role role : List.of(Role.ADMIN, Role.READ_WRITE, Role.READ_ONLY)) {
      credentials.addUser(role.getLabel(), role);
    }
    Path userFile = credentials.getServerDirectory().resolve("users.txt");
    String users = Files.readString(userFile);
    credentials.addUser("revoked", Role.ADMIN);
    Files.writeString(userFile, users);
    cluster =
        LocalCluster.startTemporary(
            ClusterSettings.createSmall(3, 6)
                .withServerArguments("--tls-dir=" + credentials.getServerDirectory()));
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void rolesLimitJavaClients() {
    try (ProbeKvClient writer = connectClient("read-write");
        ProbeKvClient reader = connectClient("read-only")) {
      incrementKey(writer, "roles");
      assertThatThrownBy(() -> incrementKey(reader, "roles"))
          .hasMessageContaining("needs role read-write");
      assertThat(reader.getLong("roles")).isEqualTo(1);
    }
    assertThatThrownBy(() -> fetchReport(createOptions("read-write")))
        .hasMessageContaining("needs role admin");
  }

  @Test
  void plaintextRevokedAndForeignClientsAreRefused() throws IOException {
    assertThatThrownBy(() -> fetchReport(ClientOptions.DEFAULT)).isInstanceOf(IOException.class);
    assertThatThrownBy(() -> fetchReport(createOptions("revoked")))
        .hasMessageContaining("authentication failed");
    Path foreign =
        CredentialDirectory.create(directory.resolve("foreign"), List.of("127.0.0.1"))
            .addUser("admin", Role.ADMIN);
    Files.writeString(
        foreign.resolve("ca.crt"), Files.readString(directory.resolve("server/ca.crt")));
    assertThatThrownBy(() -> fetchReport(ClientOptions.DEFAULT.withCredentials(foreign)))
        .isInstanceOf(IOException.class);
  }

  @Test
  void addedUserIsAcceptedAndRemovedUserIsDisconnectedWithoutARestart() throws IOException {
    Path userFile = directory.resolve("server/users.txt");
    String users = Files.readString(userFile);
    CredentialDirectory.open(directory).addUser("temporary", Role.READ_WRITE);
    SSLContext certificate = createOptions("temporary").sslContext();
    SSLContext anonymous = createAnonymousContext();
    try (Jedis byPassword = connectResp(anonymous);
        Jedis otherUser = connectResp(createOptions("read-write").sslContext())) {
      await()
          .ignoreExceptions()
          .until(() -> byPassword.auth("temporary", readPassword("temporary")).equals("OK"));
      try (Jedis byCertificate = connectResp(certificate);
          ServerConnection binary =
              ServerConnection.open(
                  cluster.getServer(1).address(),
                  Conversions.toConnectionOptions(createOptions("temporary")))) {
        List<ThrowingCallable> requests =
            List.of(
                byPassword::ping,
                byCertificate::ping,
                () -> binary.call(new TxnRequest.Ping(), TxnReply.Pong.class));
        requests.forEach(request -> assertThatCode(request).doesNotThrowAnyException());
        Files.writeString(userFile, users);
        requests.forEach(request -> await().untilAsserted(() -> assertThatThrownBy(request)));
      }
      assertThat(otherUser.ping()).isEqualTo("PONG");
    }
  }

  @Test
  void onlyServerCertificateOfSameClusterOpensPeerConnection() throws IOException {
    ClientOptions serverOptions = cluster.getSettings().createClientOptions();
    long clusterId = Long.parseUnsignedLong(fetchReport(serverOptions).clusterId(), 16);
    assertThat(isPeerAccepted(serverOptions, clusterId, 1000)).isTrue();
    assertThat(isPeerAccepted(serverOptions, clusterId + 1, 8000)).isFalse();
    assertThat(isPeerAccepted(createOptions("admin"), clusterId, 8000)).isFalse();
  }

  @Test
  void metricsCoverAlertRulesAndContainNoKeys() throws IOException {
    try (ProbeKvClient writer = connectClient("read-write")) {
      incrementKey(writer, "confidential");
    }

    List<String> names =
        Pattern.compile("probekv_\\w+")
            .matcher(Files.readString(Path.of("../deploy/alerts.yml")))
            .results()
            .map(match -> "\n" + match.group())
            .toList();
    assertThat(fetchHttp(1, "/metrics"))
        .startsWith("200 ")
        .contains(names)
        .doesNotContain("confidential")
        .contains("# HELP probekv_ready 1 if")
        .doesNotContainPattern("# HELP probekv_\\w+ *\n");
  }

  @Test
  void metricsNameUsersAndLabelsOnlyWithTheirOption() throws IOException {
    try (LocalCluster exposing =
        LocalCluster.startTemporary(
            ClusterSettings.createSmall(1, 1)
                .withServerArguments(
                    "--tls-dir=" + directory.resolve("server"), "--expose-user-metrics"))) {
      assertThat(scrapeAfterCommit(exposing)).contains("user=\"read-write\"", "label=\"payroll\"");
    }
    assertThat(scrapeAfterCommit(cluster))
        .contains("probekv_ready")
        .doesNotContain("read-write", "payroll");
  }

  @Test
  void historyCheckPassesWithBothClientsOverTls() {
    waitUntilHealthy();
    CommandResult result =
        CommandResult.runCommand(
            "check",
            "--connect=" + cluster.getConnectString(),
            "--tls-dir=" + directory.resolve("users/read-write"),
            "--seconds=3",
            "--rate=100",
            "--clients=4",
            "--seed=1");
    assertThat(result.assertExitCode(0).output()).endsWith("PASS\n");
  }

  @Test
  void serverWithARenewedCertificateRejoinsServersWithTheOldOne() throws Exception {
    waitUntilHealthy();
    CommandResult.runCommand("certs", "renew-server", "--dir=" + directory, "--hosts=127.0.0.1")
        .assertExitCode(0);
    cluster.stopServer(1);
    cluster.startServer(1);
    waitUntilHealthy();
    InetSocketAddress address = Addresses.parseAddress(cluster.getServer(1).address());
    try (var socket =
            (javax.net.ssl.SSLSocket)
                createOptions("admin")
                    .sslContext()
                    .getSocketFactory()
                    .createSocket(address.getHostString(), address.getPort());
        var renewed = Files.newInputStream(directory.resolve("server/tls.crt"))) {
      assertThat(socket.getSession().getPeerCertificates()[0])
          .isEqualTo(
              java.security.cert.CertificateFactory.getInstance("X.509")
                  .generateCertificate(renewed));
    }
  }

  @Test
  void joiningServerUsesCertificatesThatWereCorrectedAfterItsStart(@TempDir Path root)
      throws IOException {
    Path tlsDirectory =
        CredentialDirectory.create(root, List.of("another-host")).getServerDirectory();
    String address = "127.0.0.1:" + LoopbackPorts.findFreeRange(3);
    try (LocalCluster seed =
            LocalCluster.startTemporary(
                ClusterSettings.createSmall(3, 1)
                    .withServerArguments("--tls-dir=" + directory.resolve("server")));
        ExtraServer joining =
            new ExtraServer(
                root.resolve("data"),
                "--zone=b",
                "--listen=" + address,
                "--seeds=" + seed.getConnectString(),
                "--tls-dir=" + tlsDirectory)) {
      joining.awaitOutput("ca.crt does not verify tls.crt for host 127.0.0.1");

      CredentialDirectory.open(root).issueServerCredential(List.of("127.0.0.1"));
      joining.awaitOutput("Cannot join through seed");

      for (String name : List.of("ca.crt", "tls.crt", "tls.key", "users.txt")) {
        Files.writeString(
            tlsDirectory.resolve(name),
            Files.readString(directory.resolve("server").resolve(name)));
      }
      joining.awaitOutput("Running as server 4");
    }
  }

  @Test
  void statusNamesPartitionedServer() throws IOException {
    cluster.partitionServers(List.of(3));
    try {
      await()
          .atMost(Duration.ofSeconds(30))
          .untilAsserted(
              () ->
                  assertThat(fetchReport(createOptions("admin")).shards())
                      .allSatisfy(
                          shard -> {
                            assertThat(shard.leaderId()).isIn(1, 2);
                            assertThat(shard.causes())
                                .anyMatch(cause -> cause.startsWith("server 3 "));
                          }));
    } finally {
      cluster.healPartition();
    }
    waitUntilHealthy();
  }

  @Test
  void emptyServerIsNotReadyWhileItsShardsCannotReachIt() throws IOException {
    waitUntilHealthy();
    cluster.wipeServer(3);
    cluster.partitionServers(List.of(3));
    try {
      cluster.startServer(3);
      String readiness =
          await()
              .atMost(Duration.ofMinutes(1))
              .until(
                  () -> fetchHttp(3, "/ready"),
                  response -> response.startsWith("200 ") || response.contains("shard"));
      assertThat(readiness).isEqualTo("503 shard 1 has no replica on this server yet\n");
    } finally {
      cluster.healPartition();
    }
    cluster.waitUntilReady();
    waitUntilHealthy();
  }

  @Test
  void rollingRestartUnderLoadFailsNoTransaction() throws Exception {
    waitUntilHealthy();
    AtomicBoolean isRunning = new AtomicBoolean(true);
    ExecutorService executor = Executors.newCachedThreadPool();
    try (ProbeKvClient client = connectClient("read-write")) {
      List<Future<Long>> commitCounts =
          IntStream.range(0, 12)
              .mapToObj(
                  index -> executor.submit(() -> runPayments(client, "payer:" + index, isRunning)))
              .toList();
      for (LocalServer server : cluster.getServers()) {
        cluster.stopServer(server.id());
        cluster.startServer(server.id());
        waitUntilHealthy();
      }
      isRunning.set(false);
      long totalCount = 0;
      for (int index = 0; index < commitCounts.size(); index++) {
        long commitCount = commitCounts.get(index).get();
        assertThat(client.getLong("payer:" + index)).isNegative().isEqualTo(-commitCount);
        totalCount += commitCount;
      }
      assertThat(client.getLong("payee")).isEqualTo(totalCount);
    } finally {
      executor.shutdownNow();
    }
  }

  @Test
  void respNeedsPasswordOrCertificateAndEnforcesRole() throws IOException {
    SSLContext anonymous = createAnonymousContext();
    try (Jedis jedis = connectResp(anonymous)) {
      assertThatThrownBy(() -> jedis.get("resp")).hasMessageStartingWith("NOAUTH");
      assertThatThrownBy(() -> jedis.auth("admin", readPassword("read-only")))
          .hasMessageStartingWith("WRONGPASS");
    }
    try (Jedis writer = connectResp(createOptions("read-write").sslContext());
        Jedis reader = connectResp(anonymous)) {
      writer.set("resp", "1");
      reader.auth("read-only", readPassword("read-only"));
      assertThatThrownBy(() -> reader.set("resp", "2"))
          .hasMessageContaining("needs role read-write");
      assertThat(reader.get("resp")).isEqualTo("1");
    }
  }

  /** Returns the status code, a space and the body. */
  private static String fetchHttp(int serverId, String path) throws IOException {
    URI uri = URI.create("http://" + cluster.getServer(serverId).httpAddress() + path);
    HttpURLConnection connection = (HttpURLConnection) uri.toURL().openConnection(Proxy.NO_PROXY);
    int statusCode = connection.getResponseCode();
    try (var body =
        statusCode == HttpURLConnection.HTTP_OK
            ? connection.getInputStream()
            : connection.getErrorStream()) {
      return statusCode + " " + new String(body.readAllBytes(), StandardCharsets.UTF_8);
    }
  }

  private static String readPassword(String user) throws IOException {
    return Files.readString(directory.resolve("users/" + user + "/password")).strip();
  }

  private static SSLContext createAnonymousContext() throws IOException {
    return ((JdkSslContext)
            SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(directory.resolve("server/ca.crt").toFile())
                .build())
        .context();
  }

  private static Jedis connectResp(SSLContext context) throws IOException {
    InetSocketAddress address = Addresses.parseAddress(cluster.getServer(1).respAddress());
    Socket socket =
        context.getSocketFactory().createSocket(address.getHostString(), address.getPort());
    socket.setSoTimeout(30_000);
    return new Jedis(() -> socket);
  }

  private static long runPayments(ProbeKvClient client, String payerKey, AtomicBoolean isRunning)
      throws InterruptedException {
    long commitCount = 0;
    for (; isRunning.get(); commitCount++) {
      client.runTransaction(
          txn -> {
            txn.putLong(payerKey, txn.getLongForUpdate(payerKey) - 1);
            txn.add("payee", 1);
            return null;
          });
      Thread.sleep(10);
    }
    return commitCount;
  }

  private static boolean isPeerAccepted(ClientOptions options, long clusterId, int closeTimeoutMs)
      throws IOException {
    Handshake handshake =
        new Handshake.Peer(clusterId, 99, 0, "a", 1, cluster.getServer(2).address());
    InetSocketAddress address = Addresses.parseAddress(cluster.getServer(1).address());
    try (Socket socket =
        options
            .sslContext()
            .getSocketFactory()
            .createSocket(address.getHostString(), address.getPort())) {
      RawFrames.sendFrame(socket, frame -> Handshake.write(frame, handshake));
      socket.setSoTimeout(closeTimeoutMs);
      return socket.getInputStream().read() >= 0;
    } catch (SocketTimeoutException e) {
      return true;
    }
  }

  private static String scrapeAfterCommit(LocalCluster target) throws IOException {
    try (ProbeKvClient writer =
        ProbeKvClient.connect(target.getConnectString(), createOptions("read-write"))) {
      writer.runTransactionWithoutResult(
          TransactionOptions.DEFAULT.withLabel("payroll"), txn -> txn.add("salary", 1));
    }
    StringBuilder metrics = new StringBuilder();
    for (var server : target.getServers()) {
      URI uri = URI.create("http://" + server.httpAddress() + "/metrics");
      try (InputStream body = uri.toURL().openStream()) {
        metrics.append(new String(body.readAllBytes(), StandardCharsets.UTF_8));
      }
    }
    return metrics.toString();
  }

  private static void incrementKey(ProbeKvClient client, String key) {
    client.runTransaction(
        txn -> {
          txn.add(key, 1);
          return null;
        });
  }

  private static void waitUntilHealthy() {
    await()
        .atMost(Duration.ofMinutes(1))
        .ignoreException(IOException.class)
        .until(() -> fetchReport(createOptions("admin")), ClusterReport::healthy);
  }

  private static ClusterReport fetchReport(ClientOptions options) throws IOException {
    return ClusterReport.fetchReport(List.of(cluster.getServer(1).address()), options);
  }

  private static ClientOptions createOptions(String user) {
    return ClientOptions.DEFAULT.withCredentials(directory.resolve("users").resolve(user));
  }

  private static ProbeKvClient connectClient(String user) {
    return ProbeKvClient.connect(cluster.getConnectString(), createOptions(user));
  }
}
