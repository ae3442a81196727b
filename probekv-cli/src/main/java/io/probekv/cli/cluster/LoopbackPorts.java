package io.probekv.cli.cluster;

import static io.probekv.cli.cluster.ClusterSettings.PORTS_PER_SERVER;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/**
 * Finds unused loopback ports by binding them. The ports form aligned blocks, one for each server.
 * Binding a block's last port, which no server uses, reserves the block against other callers in
 * any process, also while its server is starting or stopped.
 */
public final class LoopbackPorts {
  // Below Linux's ephemeral range, so that no outgoing connection takes a stopped server's port.
  private static final int FIRST_PORT = 20_000;
  private static final int END_PORT = 32_000;

  /** These sockets stay bound until the process exits, and never listen. */
  private static final List<Socket> RESERVATIONS = new ArrayList<>();

  private LoopbackPorts() {}

  /** Reserves the blocks of {@code minPortCount} consecutive ports, and returns the first port. */
  public static synchronized int findFreeRange(int minPortCount) {
    int portCount = (minPortCount + PORTS_PER_SERVER - 1) / PORTS_PER_SERVER * PORTS_PER_SERVER;
    return ThreadLocalRandom.current()
        .ints(100, FIRST_PORT, END_PORT - portCount)
        .map(port -> port - port % PORTS_PER_SERVER)
        .filter(firstPort -> tryReserve(firstPort, firstPort + portCount))
        .findFirst()
        .orElseThrow(
            () ->
                new IllegalStateException(
                    "found no " + portCount + " consecutive free ports; set --base-port"));
  }

  static boolean isFree(int port) {
    try (ServerSocket socket = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return socket.isBound();
    } catch (IOException e) {
      return false;
    }
  }

  private static boolean tryReserve(int firstPort, int endPort) {
    List<Socket> sockets = new ArrayList<>();
    // The reservation comes first, so that a probe never occupies another caller's port.
    if (IntStream.range(firstPort, endPort)
            .filter(LoopbackPorts::isLastOfBlock)
            .allMatch(port -> tryBind(port, sockets))
        && IntStream.range(firstPort, endPort)
            .allMatch(port -> isLastOfBlock(port) || isFree(port))) {
      RESERVATIONS.addAll(sockets);
      return true;
    }
    sockets.forEach(LoopbackPorts::closeSocket);
    return false;
  }

  private static boolean isLastOfBlock(int port) {
    return port % PORTS_PER_SERVER == PORTS_PER_SERVER - 1;
  }

  private static boolean tryBind(int port, List<Socket> sockets) {
    Socket socket = new Socket();
    sockets.add(socket);
    try {
      socket.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  private static void closeSocket(Socket socket) {
    try {
      socket.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
