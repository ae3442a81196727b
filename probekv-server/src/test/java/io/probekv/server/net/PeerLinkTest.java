package io.probekv.server.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.probekv.core.placement.map.InitialMap;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.ServerInfo;
import io.probekv.protocol.peer.LinkPing;
import io.probekv.protocol.wire.WireWriter;
import io.probekv.server.loop.ServerLoop;
import io.probekv.server.security.Authenticator;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(30)
class PeerLinkTest {
  private static final NetworkSettings SETTINGS =
      new NetworkSettings("a", "server2:7400", 0, new BlockedPeers(), Authenticator.INSECURE);

  private final CompletableFuture<Boolean> reset = new CompletableFuture<>();

  @Test
  void resetBetweenConnectAndHandshakeIsAFailedDial() throws Exception {
    ServerLoop loop = ServerLoop.startLoops(1, new SimpleMeterRegistry()).get(0);
    try (ServerSocket peer = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      ClusterMap map = createMap(peer);
      AtomicInteger lookupCount = new AtomicInteger();
      Supplier<ClusterMap> mapSupplier =
          () -> {
            // The first lookup is for the address, and the second for the handshake.
            if (lookupCount.incrementAndGet() == 2) {
              resetConnection(peer);
            }
            return map;
          };

      PeerLink link = new PeerLink(loop, SETTINGS, 1, mapSupplier, (senderId, message) -> {});
      loop.execute(() -> link.sendMessage(new LinkPing(false)));
      assertThat(reset.thenApplyAsync(unused -> link.checkUnreachable(), loop).get()).isTrue();
    } finally {
      loop.stopLoop(5000);
    }
  }

  @Test
  void refusalByAnotherReleaseIsNotDeliveredAsAPeerMessage() throws Exception {
    ServerLoop loop = ServerLoop.startLoops(1, new SimpleMeterRegistry()).get(0);
    List<io.probekv.protocol.peer.PeerMessage> received = new CopyOnWriteArrayList<>();
    io.probekv.protocol.wire.WireWriter refusal = new WireWriter(64);
    refusal.writeFixedInt(0);
    refusal.writeVarLong(io.probekv.protocol.wire.Handshake.REFUSAL_REQUEST_ID);
    Reply.CODEC.write(
        refusal,
        Reply.Failure.of(ErrorCode.ERR, "protocol version 2 is not supported; expected 1"));
    refusal.setFixedInt(0, refusal.size() - Integer.BYTES);
    try (ServerSocket peer = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      PeerLink link =
          new PeerLink(
              loop,
              SETTINGS,
              1,
              () -> createMap(peer),
              (senderId, message) -> received.add(message));
      loop.execute(() -> link.sendMessage(new LinkPing(false)));
      try (Socket socket = peer.accept()) {
        socket.getOutputStream().write(refusal.toByteArray());
        assertThat(socket.getInputStream().readAllBytes()).isNotEmpty();
      }

      assertThat(received).isEmpty();
      assertThat(CompletableFuture.supplyAsync(link::findVersionMismatch, loop).get())
          .isEqualTo(
              "server 1 runs another release and replied: protocol version 2 is not supported; expected 1");
    } finally {
      loop.stopLoop(5000);
    }
  }

  private static ClusterMap createMap(ServerSocket peer) {
    return InitialMap.build(
        7, List.of(new ServerInfo(1, "a", "127.0.0.1:" + peer.getLocalPort())), 1);
  }

  private void resetConnection(ServerSocket peer) {
    try (Socket socket = peer.accept()) {
      socket.setSoLinger(true, 0);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    reset.complete(true);
  }
}
