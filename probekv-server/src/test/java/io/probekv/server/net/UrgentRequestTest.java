package io.probekv.server.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.channel.EventLoopGroup;
import io.probekv.protocol.client.ClusterRequest;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.Request;
import io.probekv.protocol.wire.Handshake;
import io.probekv.protocol.wire.WireReader;
import io.probekv.protocol.wire.WireWriter;
import io.probekv.server.loop.ServerLoop;
import io.probekv.server.loop.Sockets;
import io.probekv.server.security.Authenticator;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A request that follows an empty frame, on a real connection. */
@Timeout(30)
final class UrgentRequestTest {
  private final ServerLoop loop = ServerLoop.startLoops(1, new SimpleMeterRegistry()).get(0);
  private final EventLoopGroup acceptor = Sockets.createAuxiliaryGroup("acceptor", 1);
  private final CompletableFuture<Boolean> slowRequestEnd = new CompletableFuture<>();
  private final ByteArrayOutputStream packet = new ByteArrayOutputStream();

  @AfterEach
  void stopThreads() {
    slowRequestEnd.complete(true);
    loop.stopLoop(5000);
    acceptor.shutdownGracefully(0, 0, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  @Test
  void urgentRequestIsAnsweredBeforeAnEarlierOneRuns() throws IOException {
    try (Socket socket = connectClient()) {
      appendRequest(2, new ClusterRequest.GetMap());
      appendFrame(output -> {});
      appendRequest(3, new ClusterRequest.GetIdentity());
      sendPacket(socket);

      assertThat(readRequestId(socket)).isEqualTo(3);
      slowRequestEnd.complete(true);
      assertThat(readRequestId(socket)).isEqualTo(2);
    }
  }

  private Socket connectClient() throws IOException {
    LoopContext context =
        new LoopContext(
            loop,
            Authenticator.INSECURE,
            (unused, request, filter, onReply) -> {
              if (request instanceof ClusterRequest.GetMap) {
                slowRequestEnd.join();
              }
              onReply.accept(new Reply.Ok());
            });
    InetSocketAddress address =
        Listener.bindPort(
            acceptor,
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            channel -> true,
            channel ->
                HandshakeHandler.acceptChannel(
                    channel, List.of(context), new ClientLoopSelector(1), true));
    Socket socket = new Socket(address.getAddress(), address.getPort());
    socket.setSoTimeout(20_000);
    appendFrame(output -> Handshake.write(output, new Handshake.Client(0, 0)));
    appendRequest(1, new ClusterRequest.GetIdentity());
    sendPacket(socket);
    assertThat(readRequestId(socket)).isEqualTo(1);
    return socket;
  }

  private void appendRequest(long requestId, Request request) throws IOException {
    appendFrame(
        output -> {
          output.writeVarLong(requestId);
          Request.CODEC.write(output, request);
        });
  }

  private void appendFrame(Consumer<WireWriter> writeBody) throws IOException {
    WireWriter body = new WireWriter(64);
    writeBody.accept(body);
    new DataOutputStream(packet).writeInt(body.size());
    packet.write(body.toByteArray());
  }

  private void sendPacket(Socket socket) throws IOException {
    packet.writeTo(socket.getOutputStream());
    packet.reset();
  }

  private static long readRequestId(Socket socket) throws IOException {
    DataInputStream input = new DataInputStream(socket.getInputStream());
    return new WireReader(input.readNBytes(input.readInt())).readVarLong();
  }
}
