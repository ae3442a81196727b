package io.probekv.transport;

import io.netty.util.NetUtil;
import io.probekv.protocol.Printable;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses server addresses. */
public final class Addresses {
  private static final Pattern HOST_AND_PORT =
      Pattern.compile("(?:\\[([^\\]]+)]|([^:\\s]+)):(\\d{1,5})");

  private Addresses() {}

  /** Parses {@code host:port} or {@code [ipv6]:port} without resolving the host. */
  public static InetSocketAddress parseAddress(String address) {
    Matcher matcher = HOST_AND_PORT.matcher(address);
    int port = matcher.matches() ? Integer.parseInt(matcher.group(3)) : 0;
    if (port < 1 || port > 65_535) {
      throw new IllegalArgumentException(
          "address '"
              + Printable.escapeText(address)
              + "' is not HOST:PORT with a port from 1 to 65535");
    }
    return InetSocketAddress.createUnresolved(
        matcher.group(matcher.group(1) != null ? 1 : 2), port);
  }

  /** Returns the numeric HOST:PORT of a connection's end, without a name lookup. */
  public static String formatAddress(SocketAddress address) {
    return address instanceof InetSocketAddress inet
        ? NetUtil.toSocketAddressString(inet)
        : String.valueOf(address);
  }
}
