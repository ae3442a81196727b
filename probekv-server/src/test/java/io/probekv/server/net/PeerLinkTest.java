package io.probekv.server.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.probekv.core.placement.InitialMap;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.ServerInfo;
import io.probekv.protocol.peer.LinkPing;
import io.probekv.server.loop.ServerLoop;
import io.probekv.server.security.Authenticator;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(30)
class PeerLinkTest {
  private final CompletableFuture<Boolean> reset = new CompletableFuture<>();

  @Test
  void resetBetweenConnectAndHandshakeIsAFailedDial() throws Exception {
    ServerLoop loop = ServerLoop.startLoops(1, 0, new SimpleMeterRegistry()).get(0);
    try (ServerSocket peer = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      ClusterMap map =
          InitialMap.build(
              7, List.of(new ServerInfo(1, "a", "127.0.0.1:" + peer.getLocalPort())), 1);
      AtomicInteger lookupCount = new AtomicInteger();
      Supplier<ClusterMap> mapSupplier =
          () -> {
            // The first lookup is for the address, and the second for the handshake.
            if (lookupCount.incrementAndGet() == 2) {
              resetConnection(peer);
            }
            return map;
          };
      NetworkSettings settings =
          new NetworkSettings(
              "a", "server2:7400", 0, new BlockedPeers(), Authenticator.INSECURE, null);
      PeerLink link = new PeerLink(loop, settings, 1, mapSupplier, (senderId, message) -> {});
      loop.execute(() -> link.sendMessage(new LinkPing(false)));
      assertThat(reset.thenApplyAsync(unused -> link.checkUnreachable(), loop).get()).isTrue();
    } finally {
      loop.stopLoop(5000);
    }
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
