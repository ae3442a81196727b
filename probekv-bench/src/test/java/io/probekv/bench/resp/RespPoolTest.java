package io.probekv.bench.resp;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.ServerInfo;
import io.probekv.protocol.cluster.ShardInfo;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class RespPoolTest {
  private static final int CONNECTION_COUNT = 3000;
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  @Test
  void acquisitionSucceedsAfterThousandsOfPooledConnectionsHaveClosed() throws IOException {
    try (ServerSocket server = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
        RespPool pool = new RespPool(createMap(server), 1, CONNECTION_COUNT, 0)) {
      CompletableFuture<Boolean> release = new CompletableFuture<>();
      List<CompletableFuture<RespConnection>> uses = new ArrayList<>();
      List<Socket> sockets = new ArrayList<>();
      for (int i = 0; i < CONNECTION_COUNT; i++) {
        uses.add(pool.useConnection(connection -> release.thenApply(unused -> connection)));
        sockets.add(server.accept());
      }
      release.complete(true);
      List<RespConnection> connections = uses.stream().map(CompletableFuture::join).toList();
      // This call follows the releases on the pool's loop.
      pool.useConnection(CompletableFuture::completedFuture).join();
      for (Socket socket : sockets) {
        socket.close();
      }
      for (RespConnection connection : connections) {
        assertThat(connection.sendCommand(new RespCommand("PING"), ErrorCode.UNAVAILABLE))
            .failsWithin(TIMEOUT);
      }

      assertThat(pool.useConnection(CompletableFuture::completedFuture))
          .succeedsWithin(TIMEOUT)
          .isNotIn(connections);
    }
  }

  private static ClusterMap createMap(ServerSocket respServer) {
    List<Integer> voters = List.of(1);
    return new ClusterMap(
        1,
        1,
        List.of(new ServerInfo(1, "a", "127.0.0.1:" + (respServer.getLocalPort() - 1))),
        List.of(new ShardInfo(1, 0, Key.SLOT_COUNT, voters, 1)),
        voters);
  }
}
