package io.probekv.cli.cluster;

import io.probekv.server.Server;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.stream.IntStream;

/** Polls a local server's process, ports and HTTP endpoints, each with a timeout. */
final class ServerWaits {
  static final Duration START_TIMEOUT = Duration.ofMinutes(3);
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(20);

  private interface Condition {
    boolean isMet() throws IOException;
  }

  private ServerWaits() {}

  static void waitForFreePorts(LocalServer server) throws IOException {
    int port = server.getPort();
    // A killed process keeps its sockets until the kernel has released its memory.
    if (!waitUntil(
        Duration.ofSeconds(3),
        () -> IntStream.rangeClosed(port, port + 2).allMatch(LoopbackPorts::isFree))) {
      throw new IOException(
          "server "
              + server.id()
              + " needs ports "
              + port
              + " to "
              + (port + 2)
              + ", but one is in use; stop that program or change --base-port");
    }
  }

  /** Waits for a server that was sent a signal, and kills it if it does not exit in time. */
  static void waitForExit(LocalServer server) throws IOException {
    Condition hasExited =
        () ->
            ServerProcesses.findProcess(server).isEmpty()
                && (ProcessHandle.of(server.pid()).isEmpty()
                    || LoopbackPorts.isFree(server.getPort()));
    if (!waitUntil(STOP_TIMEOUT, hasExited)) {
      ServerProcesses.findProcess(server).ifPresent(ProcessHandle::destroyForcibly);
    }
    if (!waitUntil(STOP_TIMEOUT, hasExited)) {
      throw new IOException("server " + server.id() + " (pid " + server.pid() + ") did not exit");
    }
  }

  static void waitForEndpoint(LocalServer server, String path) throws IOException {
    URI uri = URI.create("http://" + server.httpAddress() + path);
    Condition isServing =
        () -> {
          if (ProcessHandle.of(server.pid()).isEmpty()) {
            throw new IOException(ServerProcesses.describeExit(server));
          }
          return isOkOrRemoved(uri);
        };
    if (!waitUntil(START_TIMEOUT, isServing)) {
      throw new IOException(
          uri
              + " did not return 200 within "
              + START_TIMEOUT.toSeconds()
              + " s; see "
              + server.getLogFile());
    }
  }

  /** A removed server never becomes ready. */
  private static boolean isOkOrRemoved(URI uri) throws IOException {
    HttpURLConnection connection = (HttpURLConnection) uri.toURL().openConnection(Proxy.NO_PROXY);
    connection.setConnectTimeout(2000);
    connection.setReadTimeout(2000);
    try {
      if (connection.getResponseCode() == HttpURLConnection.HTTP_OK) {
        return true;
      }
      java.io.InputStream cause = connection.getErrorStream();
      return cause != null
          && new String(cause.readAllBytes(), StandardCharsets.UTF_8)
              .contains(Server.REMOVED_REASON);
    } catch (IOException e) {
      return false;
    } finally {
      connection.disconnect();
    }
  }

  private static boolean waitUntil(Duration timeout, Condition condition) throws IOException {
    long startNanos = System.nanoTime();
    while (!condition.isMet()) {
      if (System.nanoTime() - startNanos > timeout.toNanos()) {
        return false;
      }
      try {
        Thread.sleep(25);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException("interrupted while waiting for a server");
      }
    }
    return true;
  }
}
