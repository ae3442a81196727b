package io.probekv.server.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.EventLoopGroup;
import io.probekv.server.loop.Sockets;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(30)
class ListenerTest {
  @Test
  void onlyAHostNameThatMapsToDebiansOwnAddressListensEverywhere() throws IOException {
    assertThat(isWidened("db1", 1)).isTrue();
    assertThat(isWidened(null, 1)).isFalse();
    assertThat(isWidened("localhost", 0)).isFalse();
  }

  private static boolean isWidened(@Nullable String name, int thirdByte) throws IOException {
    InetAddress host = InetAddress.getByAddress(name, new byte[] {127, 0, (byte) thirdByte, 1});
    return Listener.widenOwnHostName(new InetSocketAddress(host, 7400))
        .getAddress()
        .isAnyLocalAddress();
  }

  @Test
  void connectionBeyondTheLimitIsClosedUntilAnotherEnds() throws Exception {
    EventLoopGroup acceptor = Sockets.createAuxiliaryGroup("acceptor", 1);
    LinkedBlockingQueue<Channel> accepted = new LinkedBlockingQueue<>();
    InetSocketAddress address =
        Listener.bindPort(
            acceptor,
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            new ConnectionBudget(64, () -> 0)::admitToRespPort,
            channel ->
                accepted.add(
                    channel.writeAndFlush(Unpooled.wrappedBuffer(new byte[] {7})).channel()));
    List<Socket> earlier = new ArrayList<>();
    for (int index = 1; index < ConnectionBudget.MIN_CLIENTS_PER_PORT; index++) {
      earlier.add(openSocket(address));
      accepted.take();
    }
    try (Socket first = openSocket(address);
        Socket second = openSocket(address)) {
      assertThat(first.getInputStream().read()).isEqualTo(7);
      assertThat(second.getInputStream().read()).isEqualTo(-1);
      accepted.take().close().sync();
      try (Socket third = openSocket(address)) {
        assertThat(third.getInputStream().read()).isEqualTo(7);
      }
    } finally {
      for (Socket socket : earlier) {
        socket.close();
      }
      acceptor.shutdownGracefully(0, 0, TimeUnit.SECONDS).sync();
    }
  }

  private static Socket openSocket(InetSocketAddress address) throws IOException {
    Socket socket = new Socket(address.getAddress(), address.getPort());
    socket.setSoTimeout(20_000);
    return socket;
  }
}
