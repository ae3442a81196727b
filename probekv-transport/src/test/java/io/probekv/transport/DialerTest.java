package io.probekv.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.channel.ChannelFuture;
import io.netty.channel.embedded.EmbeddedChannel;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;

/** The lookup caches each spelling's answer forever, and no socket is opened. */
class DialerTest {
  private static final String HOST = "db1.test";

  private final Map<String, List<Integer>> cachedAnswers = new ConcurrentHashMap<>();
  private final List<Integer> attemptedHosts = new ArrayList<>();
  private final Dialer dialer =
      new Dialer(new HostResolver(this::findAddresses), Runnable::run, this::connectSocket);
  private volatile List<Integer> publishedHosts = List.of();
  private volatile int listeningHost;

  @Test
  void everyAddressIsTriedAndFailedOnesComeLast() {
    publishedHosts = List.of(1, 2, 3);
    listeningHost = 3;
    dialHost();
    dialHost();

    assertThat(attemptedHosts).containsExactly(1, 2, 3, 3);
  }

  @Test
  void cachedAddressThatFailedIsReplaced() {
    publishedHosts = List.of(1);
    listeningHost = 1;
    dialHost();
    assertThat(cachedAnswers).containsOnlyKeys(HOST);

    publishedHosts = List.of(2);
    listeningHost = 2;
    assertThatThrownBy(this::dialHost).hasCauseInstanceOf(ConnectException.class);
    dialHost();

    assertThat(attemptedHosts).containsExactly(1, 1, 2);
  }

  @Test
  void cachedLookupFailureIsBypassed() {
    cachedAnswers.put(HOST, List.of());
    publishedHosts = List.of(2);
    listeningHost = 2;
    dialHost();

    assertThat(attemptedHosts).containsExactly(2);
  }

  private void dialHost() {
    dialer.dialHost(InetSocketAddress.createUnresolved(HOST, 7400)).join();
  }

  private InetAddress[] findAddresses(String host) throws UnknownHostException {
    assertThat(host).isEqualToIgnoringCase(HOST);
    List<InetAddress> addresses = new ArrayList<>();
    for (int lastByte : cachedAnswers.computeIfAbsent(host, unused -> publishedHosts)) {
      addresses.add(InetAddress.getByAddress(new byte[] {127, 0, 0, (byte) lastByte}));
    }
    if (addresses.isEmpty()) {
      throw new UnknownHostException(host);
    }
    return addresses.toArray(InetAddress[]::new);
  }

  private ChannelFuture connectSocket(InetSocketAddress address) {
    int lastByte = address.getAddress().getAddress()[3];
    attemptedHosts.add(lastByte);
    EmbeddedChannel channel = new EmbeddedChannel();
    return lastByte == listeningHost
        ? channel.newSucceededFuture()
        : channel.newFailedFuture(new ConnectException("connection refused"));
  }
}
