package io.probekv.server.net;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Lets each loop of a server find the links of the others. Thread-safe. */
public final class PeerDirectory {
  private final Map<LinkId, PeerLink> links = new ConcurrentHashMap<>();

  private record LinkId(int loopIndex, int serverId) {}

  void addLink(int loopIndex, int serverId, PeerLink link) {
    links.put(new LinkId(loopIndex, serverId), link);
  }

  @Nullable PeerLink findLink(int loopIndex, int serverId) {
    return links.get(new LinkId(loopIndex, serverId));
  }
}
