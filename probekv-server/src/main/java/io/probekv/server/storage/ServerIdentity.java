package io.probekv.server.storage;

import io.probekv.protocol.cluster.ClusterMap;
import java.util.stream.IntStream;

/** The cluster and server that a data directory belongs to. */
public record ServerIdentity(long clusterId, int serverId) {
  static ServerIdentity parseIds(String clusterId, String serverId) {
    return new ServerIdentity(Long.parseUnsignedLong(clusterId, 16), Integer.parseInt(serverId));
  }

  boolean differsInOneDigit(ServerIdentity other) {
    String text = toString();
    String otherText = other.toString();
    return text.length() == otherText.length()
        && IntStream.range(0, text.length())
                .filter(i -> text.charAt(i) != otherText.charAt(i))
                .count()
            == 1;
  }

  @Override
  public String toString() {
    return "server " + serverId + " of cluster " + ClusterMap.formatClusterId(clusterId);
  }
}
