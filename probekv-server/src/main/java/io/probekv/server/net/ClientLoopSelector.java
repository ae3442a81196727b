package io.probekv.server.net;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;

/**
 * Chooses the loop of each client connection.
 *
 * <p>A client thread first connects with routing key 0, and then to each loop that the server
 * reports, so that a transaction runs on the loop of its first shard. That multiplies connections
 * and packets by the number of loops. So in a large cluster, or with many clients, the first
 * connection is <em>shared</em>: it reports one loop, and carries the requests for all shards.
 */
public final class ClientLoopSelector {
  /** Beyond this many connections to particular loops, further client threads get shared ones. */
  static final int MAX_UNSHARED_CONNECTIONS = 8192;

  /** {@code onClosed} must run once, on any thread, when the connection has closed. */
  record Selection(int loopIndex, boolean isShared, Runnable onClosed) {}

  private final AtomicIntegerArray sharedCountsByLoop;
  private final AtomicInteger unsharedClientCount = new AtomicInteger();

  public ClientLoopSelector(int loopCount) {
    sharedCountsByLoop = new AtomicIntegerArray(loopCount);
  }

  Selection selectLoop(int routingKey, boolean isClusterLarge) {
    int loopCount = sharedCountsByLoop.length();
    if (routingKey != 0) {
      return new Selection(Math.floorMod(routingKey, loopCount), false, () -> {});
    }
    if (!isClusterLarge && unsharedClientCount.get() < MAX_UNSHARED_CONNECTIONS / loopCount) {
      unsharedClientCount.incrementAndGet();
      return new Selection(0, false, unsharedClientCount::decrementAndGet);
    }
    int loopIndex = findLeastUsedLoop();
    sharedCountsByLoop.incrementAndGet(loopIndex);
    return new Selection(loopIndex, true, () -> sharedCountsByLoop.decrementAndGet(loopIndex));
  }

  /** Loop 0 comes last, because it also runs placement and the clock. */
  private int findLeastUsedLoop() {
    int bestIndex = 0;
    for (int index = 1; index < sharedCountsByLoop.length(); index++) {
      if (sharedCountsByLoop.get(index) <= sharedCountsByLoop.get(bestIndex)) {
        bestIndex = index;
      }
    }
    return bestIndex;
  }
}
