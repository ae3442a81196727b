package io.probekv.client;

import io.probekv.protocol.client.ClusterReply;
import io.probekv.protocol.client.ClusterRequest;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.Request;
import io.probekv.protocol.client.TxnReply;
import io.probekv.protocol.client.TxnRequest;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.wire.Handshake;
import io.probekv.protocol.wire.WireReader;
import io.probekv.protocol.wire.WireWriter;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** A scriptable server of the binary protocol on a loopback port. */
final class FakeServer implements AutoCloseable {
  /** Returns the reply, or null to send none. An exception closes the connection. */
  interface Handler {
    Reply handleRequest(Request request) throws IOException;
  }

  final List<Request> requests = new CopyOnWriteArrayList<>();
  volatile Handler handler = FakeServer::createSuccess;
  volatile ClusterMap map;
  volatile boolean paused;

  /** Makes a failure the refusal of its whole connection. */
  volatile boolean refusesConnections;

  volatile Reply pingReply = new TxnReply.Pong(1);

  /** The answer to every handshake, or null to accept them. */
  volatile Reply refusal;

  private final ServerSocket listener;
  private final CompletableFuture<Void> acceptor;
  private final List<Socket> sockets = new CopyOnWriteArrayList<>();
  private final ExecutorService threads = Executors.newCachedThreadPool();

  FakeServer() throws IOException {
    listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
    acceptor = CompletableFuture.runAsync(this::acceptConnections, threads);
  }

  static Reply createSuccess(Request request) {
    return request instanceof TxnRequest.Read read
        ? new TxnReply.Values(Collections.nCopies(read.keys().size(), null), 0)
        : new Reply.Ok();
  }

  String getAddress() {
    return "localhost:" + listener.getLocalPort();
  }

  <R extends Request> List<R> findRequests(Class<R> type) {
    return requests.stream().filter(type::isInstance).map(type::cast).toList();
  }

  private void acceptConnections() {
    try {
      while (true) {
        Socket socket = listener.accept();
        socket.setTcpNoDelay(true);
        sockets.add(socket);
        threads.execute(() -> serveConnection(socket));
      }
    } catch (IOException expected) {
      // The listener was closed.
    }
  }

  private void serveConnection(Socket socket) {
    try (socket) {
      DataInputStream input = new DataInputStream(socket.getInputStream());
      Handshake.read(new WireReader(input.readNBytes(input.readInt())));
      writeReply(socket, Handshake.REFUSAL_REQUEST_ID, refusal);
      while (true) {
        WireReader frame = new WireReader(input.readNBytes(input.readInt()));
        while (paused) {
          Thread.sleep(5);
        }
        while (frame.hasRemaining()) {
          writeReply(socket, frame.readVarLong(), computeReply(Request.CODEC.read(frame)));
        }
      }
    } catch (IOException | InterruptedException expected) {
      // Either side closed the connection.
    }
  }

  private Reply computeReply(Request request) throws IOException {
    if (request instanceof ClusterRequest.GetMap) {
      return new ClusterReply.CurrentMap(1, map);
    }
    if (request instanceof TxnRequest.Ping) {
      return pingReply;
    }
    requests.add(request);
    return handler.handleRequest(request);
  }

  private void writeReply(Socket socket, long requestId, Reply reply) throws IOException {
    if (reply != null) {
      WireWriter frame = new WireWriter(64);
      frame.writeFixedInt(0);
      frame.writeVarLong(
          refusesConnections && reply instanceof Reply.Failure
              ? Handshake.REFUSAL_REQUEST_ID
              : requestId);
      Reply.CODEC.write(frame, reply);
      frame.setFixedInt(0, frame.size() - Integer.BYTES);
      socket.getOutputStream().write(frame.toByteArray());
    }
  }

  @Override
  public void close() throws IOException {
    listener.close();
    // The port accepts connections until a blocked accept() has returned.
    acceptor.join();
    closeConnections();
    threads.shutdownNow();
  }

  void closeConnections() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
  }
}
