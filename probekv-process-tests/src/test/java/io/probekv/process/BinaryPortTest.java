package io.probekv.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.probekv.cli.cluster.ClusterSettings;
import io.probekv.cli.cluster.LocalCluster;
import io.probekv.client.ProbeKvClient;
import io.probekv.client.Transaction;
import io.probekv.client.feed.FeedOptions;
import io.probekv.client.feed.Subscription;
import io.probekv.protocol.Key;
import io.probekv.protocol.Limits;
import io.probekv.protocol.client.ClusterReply;
import io.probekv.protocol.client.ClusterRequest;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.Request;
import io.probekv.protocol.client.TxnOptions;
import io.probekv.protocol.client.TxnRequest;
import io.probekv.protocol.feed.FeedFilter;
import io.probekv.protocol.feed.FeedPosition;
import io.probekv.protocol.feed.FeedRequest;
import io.probekv.protocol.wire.Handshake;
import io.probekv.protocol.wire.WireReader;
import io.probekv.server.storage.ServerIdentity;
import io.probekv.server.storage.StorageSettings;
import io.probekv.transport.Addresses;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Bad input and misbehaving clients on the binary port of one server process. */
@Timeout(120)
final class BinaryPortTest {
  private static LocalCluster cluster;
  private static ProbeKvClient client;

  @BeforeAll
  static void startServer() throws IOException {
    cluster = LocalCluster.startTemporary(ClusterSettings.createSmall(1, 2));
    client = ProbeKvClient.connect(cluster.getConnectString());
  }

  @AfterAll
  static void stopServer() {
    Path syncCounter =
        StorageSettings.resolveSyncCounterFile(
            new ServerIdentity(client.getClusterMap().clusterId(), 1));
    client.close();
    cluster.close();
    assertThat(syncCounter).doesNotExist();
  }

  @AfterEach
  void checkOtherClientIsServed() {
    long expected = client.getLong("counter") + 1;
    client.runTransaction(
        txn -> {
          txn.add("counter", 1);
          return null;
        });
    assertThat(client.getLong("counter")).isEqualTo(expected);
  }

  @Test
  void otherProtocolIsRefusedWithFrameLimit() throws IOException {
    try (Socket socket = openSocket()) {
      socket.getOutputStream().write("GET / HTTP/1.1\r\n\r\n".getBytes(StandardCharsets.UTF_8));
      assertThat(readUntilClosed(socket))
          .contains("exceeds the limit of " + Handshake.MAX_FRAME_BYTES);
    }
  }

  @Test
  void clientOfAnotherClusterIsRefused() throws IOException {
    try (Socket socket = openSession(client.getClusterMap().clusterId() + 1)) {
      assertThat(readUntilClosed(socket)).contains("belongs to cluster");
    }
  }

  @Test
  void serverWithPeerProtocolOneGetsNoReplyThatItCouldMisread() throws IOException {
    try (Socket socket = openSocket()) {
      RawFrames.sendFrame(
          socket,
          frame -> {
            frame.writeFixedInt(Handshake.MAGIC);
            frame.writeVarInt(1);
            Handshake.CODEC.write(
                frame,
                new Handshake.Peer(
                    client.getClusterMap().clusterId(),
                    2,
                    0,
                    "b",
                    1,
                    cluster.getServer(1).address()));
          });
      assertThat(readUntilClosed(socket)).isEmpty();
    }
  }

  @Test
  void unknownRequestTagIsRefused() throws IOException {
    try (Socket socket = openSession(0)) {
      RawFrames.sendFrame(
          socket,
          frame -> {
            frame.writeVarLong(1);
            frame.writeByte(255);
          });
      assertThat(readUntilClosed(socket)).contains("malformed request");
    }
  }

  @Test
  void frameWithMoreRequestsThanOneTurnGetsEveryReply() throws IOException {
    int requestCount = 10_000;
    try (Socket socket = openSession(0)) {
      sendRequests(socket, new TxnRequest.Rollback(0), requestCount);
      var input = new DataInputStream(socket.getInputStream());
      Set<Long> requestIds = new HashSet<>();
      while (requestIds.size() < requestCount) {
        WireReader frame = new WireReader(input.readNBytes(input.readInt()));
        while (frame.hasRemaining()) {
          assertThat(requestIds.add(frame.readVarLong())).isTrue();
          assertThat(Reply.CODEC.read(frame)).isInstanceOf(Reply.Ok.class);
        }
      }
    }
  }

  @Test
  void clientThatRequestsGigabytesWithoutReadingIsDisconnected() throws IOException {
    client.runTransaction(
        txn -> {
          txn.put("large", new byte[Limits.MAX_VALUE_BYTES]);
          return null;
        });
    try (Socket socket = openSession(0)) {
      sendRequests(socket, new TxnRequest.Get(List.of(Key.of("large"))), 2000);
      await()
          .atMost(Duration.ofSeconds(30))
          .untilAsserted(
              () ->
                  assertThatThrownBy(() -> sendRequests(socket, new TxnRequest.Rollback(0), 1))
                      .isInstanceOf(IOException.class));
    }
  }

  @Test
  void consumerThatDoesNotReadHasFewPagesBuffered() throws IOException {
    long timestamp = client.getFeedAdmin().setRetention(Duration.ofHours(1)).resolvedTimestamp();
    Key key = Key.of("page");
    int requestCount = 50;
    try (Socket socket = openSession(0);
        Subscription subscription = client.subscribe(FeedOptions.DEFAULT)) {
      client.runTransactionWithoutResult(txn -> txn.put(key, new byte[Limits.MAX_VALUE_BYTES]));
      awaitCommit(subscription);
      FeedRequest read =
          new FeedRequest.Read(0, FeedPosition.createAfter(timestamp), FeedFilter.ALL, 1);
      int firstSlot = client.getClusterMap().findShard(key.getSlot()).firstSlot();
      sendRequests(socket, new ClusterRequest.Feed(firstSlot, read), requestCount);
      await().until(() -> socket.getInputStream().available() > 0);
      // A loop reads pages in order, so this one follows those of the socket.
      try (Subscription later =
          client.subscribe(
              FeedOptions.DEFAULT.withCursor(subscription.getStartCursor().toString()))) {
        awaitCommit(later);
      }

      assertThat(
              readReplies(socket, requestCount).values().stream()
                  .filter(ClusterReply.Feed.class::isInstance)
                  .count())
          .isBetween(1L, requestCount / 2L);
    } finally {
      client.getFeedAdmin().setRetention(Duration.ZERO);
    }
  }

  @Test
  void incompleteFramesBeyondBufferBudgetAreDisconnected() throws IOException {
    byte[] incompleteFrame =
        ByteBuffer.allocate(Limits.MAX_FRAME_BYTES).putInt(Limits.MAX_FRAME_BYTES).array();
    List<Socket> sockets = new ArrayList<>();
    try {
      for (int index = 0; index < 20; index++) {
        sockets.add(openSession(0));
        sockets
            .get(index)
            .getOutputStream()
            .write(incompleteFrame, 0, incompleteFrame.length - (index << 18));
      }
      // An upload of over 100 ms gets progress notices, which answer no request.
      assertThat(readRepliesUntilClosed(sockets.get(0)).entrySet())
          .allMatch(Map.entry(Long.MAX_VALUE, new Reply.Ok())::equals);
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  /** The client's ping would wait behind such requests, which no reply answers. */
  @Test
  void serverReportsProgressWhileItReadsManyBlockedRequests() throws Exception {
    Request read = new TxnRequest.Read(1, TxnOptions.DEFAULT, false, List.of(Key.of("held")));
    try (Transaction holder = client.beginTransaction();
        Socket socket = openSession(client.getClusterMap().clusterId())) {
      holder.getForUpdate("held");
      for (int batch = 0; batch < 50 && socket.getInputStream().available() == 0; batch++) {
        sendRequests(socket, read, 256);
        Thread.sleep(100);
      }

      assertThat(readReplies(socket, 1)).containsOnlyKeys(Long.MAX_VALUE);
    }
  }

  private static void awaitCommit(Subscription subscription) {
    await()
        .atMost(Duration.ofSeconds(60))
        .until(() -> !subscription.poll(Duration.ofSeconds(1)).listCommits().isEmpty());
  }

  private static Map<Long, Reply> readReplies(Socket socket, int replyCount) throws IOException {
    var input = new DataInputStream(socket.getInputStream());
    Map<Long, Reply> repliesById = new HashMap<>();
    while (repliesById.size() < replyCount) {
      readFrame(input, repliesById);
    }
    return repliesById;
  }

  private static Map<Long, Reply> readRepliesUntilClosed(Socket socket) throws IOException {
    var input =
        new DataInputStream(new ByteArrayInputStream(socket.getInputStream().readAllBytes()));
    Map<Long, Reply> repliesById = new HashMap<>();
    while (input.available() > 0) {
      readFrame(input, repliesById);
    }
    return repliesById;
  }

  private static void readFrame(DataInputStream input, Map<Long, Reply> repliesById)
      throws IOException {
    WireReader frame = new WireReader(input.readNBytes(input.readInt()));
    while (frame.hasRemaining()) {
      repliesById.put(frame.readVarLong(), Reply.CODEC.read(frame));
    }
  }

  private static Socket openSocket() throws IOException {
    InetSocketAddress address = Addresses.parseAddress(cluster.getServer(1).address());
    Socket socket = new Socket(address.getHostString(), address.getPort());
    socket.setSoTimeout(30_000);
    return socket;
  }

  private static Socket openSession(long clusterId) throws IOException {
    Socket socket = openSocket();
    RawFrames.sendFrame(
        socket, frame -> Handshake.write(frame, new Handshake.Client(clusterId, 0)));
    return socket;
  }

  private static void sendRequests(Socket socket, Request request, int requestCount)
      throws IOException {
    RawFrames.sendFrame(
        socket,
        frame -> {
          for (int requestId = 1; requestId <= requestCount; requestId++) {
            frame.writeVarLong(requestId);
            Request.CODEC.write(frame, request);
          }
        });
  }

  private static String readUntilClosed(Socket socket) throws IOException {
    return new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
  }
}
