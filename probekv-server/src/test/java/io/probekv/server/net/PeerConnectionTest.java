package io.probekv.server.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.probekv.core.placement.map.InitialMap;
import io.probekv.protocol.TxnId;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.ServerInfo;
import io.probekv.protocol.peer.Incarnation;
import io.probekv.protocol.peer.LinkPing;
import io.probekv.protocol.peer.LogEntry;
import io.probekv.protocol.peer.LogPosition;
import io.probekv.protocol.peer.PeerMessage;
import io.probekv.protocol.peer.RaftMessage;
import io.probekv.protocol.peer.ShardMessage;
import io.probekv.protocol.peer.UrgencyMarker;
import io.probekv.protocol.wire.WireReader;
import io.probekv.server.loop.PacketPacer;
import io.probekv.server.loop.ServerLoop;
import io.probekv.server.security.Authenticator;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a peer reads from a real connection, and in which order. */
@Timeout(30)
final class PeerConnectionTest {
  private static final PeerMessage RELEASE =
      new ShardMessage.ReleaseLocks(1, new TxnId(2, 0, 1, 1));

  private final ServerLoop loop = ServerLoop.startLoops(1, new SimpleMeterRegistry()).get(0);
  private final ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
  private final ClusterMap map =
      InitialMap.build(
          7, List.of(new ServerInfo(1, "a", "127.0.0.1:" + listener.getLocalPort())), 1);
  private final PeerLink link =
      new PeerLink(
          loop,
          new NetworkSettings("a", "b:1", 0, new BlockedPeers(), Authenticator.INSECURE),
          1,
          () -> map,
          (senderId, message) -> {});

  PeerConnectionTest() throws IOException {}

  @AfterEach
  void stopLoop() throws IOException {
    loop.stopLoop(5000);
    listener.close();
  }

  @Test
  void smallMessagesPassBulkDataButEachRaftStreamKeepsItsOrder() throws IOException {
    List<PeerMessage> messages = new ArrayList<>();
    for (int sequence = 0; sequence < 10; sequence++) {
      messages.add(createAppend(1, sequence, sequence < 9 ? 1 << 20 : 0));
    }
    messages.add(createAppend(2, 0, 1 << 20));
    messages.add(createAppend(3, 0, 0));
    messages.add(RELEASE);
    loop.execute(() -> messages.forEach(link::sendMessage));

    List<PeerMessage> received = readMessages(messages.size());
    assertThat(received.indexOf(RELEASE)).isLessThanOrEqualTo(3);
    assertThat(received.subList(0, 4)).anyMatch(message -> message.getRoutingKey() == 3);
    assertThat(received.subList(0, 6)).anyMatch(message -> message.getRoutingKey() == 2);
    assertThat(received)
        .filteredOn(message -> message instanceof RaftMessage && message.getRoutingKey() == 1)
        .extracting(message -> ((RaftMessage.Append) message).header().sequence())
        .isEqualTo(LongStream.range(0, 10).boxed().toList());
    assertThat(CompletableFuture.supplyAsync(loop.getMemory()::getUsedBytes, loop).join()).isZero();
  }

  @Test
  void messagesOfLaterTurnsShareAFrameAboveThePacketRate() throws IOException {
    PacketPacer pacer = loop.getPacketPacer();
    for (int i = 0; i < 100_000; i++) {
      pacer.countPacket();
    }
    pacer.updateGap(48, 50_000);
    loop.execute(() -> link.sendMessage(RELEASE));
    try (Socket socket = listener.accept()) {
      DataInputStream input = skipHandshake(socket);
      assertThat(readFrame(input)).containsExactly(RELEASE);
      int messageCount = 200;
      loop.execute(() -> sendInSeparateTurns(messageCount));
      int frameCount = 0;
      for (int receivedCount = 0; receivedCount < messageCount; frameCount++) {
        receivedCount += readFrame(input).size();
      }
      assertThat(frameCount).isLessThan(messageCount / 2);
    }
  }

  @Test
  void outcomeCollectionIsSentEvenIfNoOtherPacketCarriesIt() throws IOException {
    PeerMessage query = new ShardMessage.QueryUnresolved(1, 2, 3);
    loop.execute(() -> link.sendMessage(query));
    assertThat(readMessages(1)).containsExactly(query);
  }

  @Test
  void longTurnNoticeIsSentWhileItsTurnRuns() throws IOException {
    loop.execute(() -> link.sendMessage(RELEASE));
    CompletableFuture<Void> turnEnd = new CompletableFuture<>();
    try (Socket socket = listener.accept()) {
      DataInputStream input = skipHandshake(socket);
      readFrame(input);

      loop.execute(
          () -> {
            loop.attachNoticeSender(link::sendLongTurnNotice);
            link.sendMessage(RELEASE);
            loop.recordKeyWork(90_000);
            turnEnd.join();
          });

      assertThat(readFrame(input)).isEmpty();
      turnEnd.complete(null);
      assertThat(readFrame(input)).containsExactly(RELEASE);
    }
  }

  @Test
  void longTurnNoticeExplainsTheSilenceOfItsSender() throws IOException {
    loop.execute(() -> link.sendMessage(RELEASE));
    try (Socket socket = listener.accept()) {
      DataInputStream input = skipHandshake(socket);
      readFrame(input);
      long startMs = loop.readMonotonicMicros() / 1000;

      DataOutputStream output = new DataOutputStream(socket.getOutputStream());
      byte[] ping = PeerConnection.CODEC.encode(new LinkPing(false));
      output.writeInt(0);
      output.writeInt(ping.length);
      output.write(ping);

      assertThat(readFrame(input)).containsExactly(new LinkPing(true));
      assertThat(link.isReceivingSlowMessage(startMs + 999)).isTrue();
      assertThat(link.isReceivingSlowMessage(loop.readMonotonicMicros() / 1000 + 1000)).isFalse();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void urgentMessageIsSentWhileItsTurnRunsAndMarkedFromVersionThree(int clusterVersion)
      throws IOException {
    loop.execute(() -> link.sendMessage(RELEASE));
    CompletableFuture<Void> turnEnd = new CompletableFuture<>();
    try (Socket socket = listener.accept()) {
      DataInputStream input = skipHandshake(socket);
      readFrame(input);

      loop.execute(
          () -> {
            loop.attachClusterVersion(() -> clusterVersion);
            loop.runUrgently(() -> link.sendMessage(RELEASE));
            loop.runAtTurnEnd(turnEnd::join);
          });

      assertThat(readFrame(input))
          .isEqualTo(
              clusterVersion == 2 ? List.of(RELEASE) : List.of(UrgencyMarker.INSTANCE, RELEASE));
      turnEnd.complete(null);
    }
  }

  private void sendInSeparateTurns(int messageCount) {
    link.sendMessage(RELEASE);
    if (messageCount > 1) {
      loop.runAtFlush(() -> loop.runAtTurnEnd(() -> sendInSeparateTurns(messageCount - 1)));
    }
  }

  private static PeerMessage createAppend(int groupId, long sequence, int payloadBytes) {
    return new RaftMessage.Append(
        groupId,
        new Incarnation(1, 0, 1),
        new RaftMessage.Header(1, 0, sequence),
        0,
        new LogPosition(1, sequence),
        List.of(new LogEntry(1, (byte) 0, new byte[payloadBytes])),
        0,
        0,
        List.of(),
        List.of());
  }

  private List<PeerMessage> readMessages(int messageCount) throws IOException {
    List<PeerMessage> messages = new ArrayList<>();
    try (Socket socket = listener.accept()) {
      DataInputStream input = skipHandshake(socket);
      while (messages.size() < messageCount) {
        messages.addAll(readFrame(input));
      }
    }
    return messages;
  }

  private static DataInputStream skipHandshake(Socket socket) throws IOException {
    DataInputStream input = new DataInputStream(socket.getInputStream());
    input.skipNBytes(input.readInt());
    return input;
  }

  private static List<PeerMessage> readFrame(DataInputStream input) throws IOException {
    List<PeerMessage> messages = new ArrayList<>();
    for (WireReader frame = new WireReader(input.readNBytes(input.readInt()));
        frame.hasRemaining(); ) {
      messages.add(PeerConnection.CODEC.read(frame));
    }
    return messages;
  }
}
