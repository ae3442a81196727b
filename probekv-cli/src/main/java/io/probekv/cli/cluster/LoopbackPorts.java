package io.probekv.cli.cluster;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** Finds unused loopback ports by binding them. */
public final class LoopbackPorts {
  // Below Linux's ephemeral range, so that no outgoing connection takes a stopped server's port.
  private static final int FIRST_PORT = 20_000;
  private static final int END_PORT = 32_000;

  private LoopbackPorts() {}

  /** Returns the first of {@code portCount} consecutive free ports. */
  public static int findFreeRange(int portCount) {
    return ThreadLocalRandom.current()
        .ints(100, FIRST_PORT, END_PORT - portCount)
        .filter(first -> IntStream.range(first, first + portCount).allMatch(LoopbackPorts::isFree))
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
}
