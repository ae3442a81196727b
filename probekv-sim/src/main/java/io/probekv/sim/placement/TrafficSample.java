package io.probekv.sim.placement;

import io.probekv.protocol.peer.PeerMessage;
import io.probekv.protocol.peer.PlacementMessage;
import io.probekv.protocol.peer.RaftMessage;
import io.probekv.protocol.wire.Codec;
import io.probekv.sim.Envelope;
import io.probekv.sim.cluster.SimCluster;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/** The messages between servers during one interval of a simulation. */
final class TrafficSample {
  private static final Codec<PeerMessage> CODEC = Codec.of(PeerMessage.class);

  private final Map<Class<?>, long[]> countsByType = new HashMap<>();
  private final Int2LongOpenHashMap countsByServer = new Int2LongOpenHashMap();
  private final Map<Integer, IntOpenHashSet> peersByServer = new HashMap<>();
  private final Int2LongOpenHashMap raftCountsByServer = new Int2LongOpenHashMap();
  private final Map<String, Long> placementBytesByType = new TreeMap<>();
  private final double durationSeconds;

  /** Runs {@code cluster} for {@code durationMs}, and counts its messages. */
  TrafficSample(SimCluster cluster, long durationMs) {
    this(cluster, () -> cluster.getSimulator().runForMs(durationMs));
  }

  /** Counts the messages of {@code cluster} while {@code scenario} runs it. */
  TrafficSample(SimCluster cluster, Runnable scenario) {
    long startMs = cluster.getSimulator().getNowMs();
    Runnable removeFilter =
        cluster
            .getNetwork()
            .addFilter(
                envelope -> {
                  if (envelope.from() != envelope.to()) {
                    countMessage(envelope);
                  }
                  return true;
                });
    scenario.run();
    removeFilter.run();
    durationSeconds = (cluster.getSimulator().getNowMs() - startMs) / 1000.0;
  }

  private void countMessage(Envelope envelope) {
    countsByType.computeIfAbsent(envelope.message().getClass(), type -> new long[1])[0]++;
    countsByServer.addTo(envelope.from(), 1);
    countsByServer.addTo(envelope.to(), 1);
    if (envelope.message() instanceof RaftMessage) {
      raftCountsByServer.addTo(envelope.from(), 1);
      raftCountsByServer.addTo(envelope.to(), 1);
    } else if (envelope.message() instanceof PlacementMessage message) {
      placementBytesByType.merge(
          message.getClass().getSimpleName(), (long) CODEC.encode(message).length, Long::sum);
    }
    peersByServer.computeIfAbsent(envelope.from(), id -> new IntOpenHashSet()).add(envelope.to());
  }

  long getMessageCount() {
    return countsByType.values().stream().mapToLong(count -> count[0]).sum();
  }

  /** Returns the encoded bytes of the placement messages, the only ones that can hold a map. */
  Map<String, Long> getPlacementBytesByType() {
    return placementBytesByType;
  }

  Map<String, Long> getCountsByType() {
    Map<String, Long> counts = new TreeMap<>();
    countsByType.forEach((type, count) -> counts.merge(type.getSimpleName(), count[0], Long::sum));
    return counts;
  }

  /** Returns the messages that each server sent and received per second, in ascending order. */
  double[] getServerRates() {
    return countsByServer
        .values()
        .longStream()
        .mapToDouble(count -> count / durationSeconds)
        .sorted()
        .toArray();
  }

  /**
   * Like {@link #getServerRates}, without the Raft messages, which go to few peers and so batch
   * well.
   */
  double[] getServerRatesWithoutRaft() {
    return countsByServer
        .keySet()
        .intStream()
        .mapToDouble(id -> (countsByServer.get(id) - raftCountsByServer.get(id)) / durationSeconds)
        .sorted()
        .toArray();
  }

  /** Returns the number of servers that each server sent to, in ascending order. */
  double[] getPeerCounts() {
    return peersByServer.values().stream().mapToDouble(IntOpenHashSet::size).sorted().toArray();
  }
}
