package io.probekv.sim.load;

import io.probekv.core.stripe.StripeSettings;
import io.probekv.protocol.Key;
import io.probekv.protocol.Write;
import io.probekv.protocol.peer.CoordinatorMessage;
import io.probekv.protocol.peer.ShardMessage;
import io.probekv.protocol.peer.StripeMessage;
import io.probekv.sim.Envelope;
import io.probekv.sim.SimLoop;
import io.probekv.sim.Simulator;
import io.probekv.sim.cluster.SimCluster;
import io.probekv.sim.cluster.SimServer;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Stripes and merges the counters of a history at random, and gives coordinators wrong hints. The
 * history checker knows nothing of stripes, so it requires the behaviour of plain keys.
 */
public final class StripeChurn {
  /** Stripes a counter at its first adds, and merges it after a few reads. */
  public static final StripeSettings EAGER_SETTINGS =
      new StripeSettings(200, 7, 0, 2000, 1, 8, 64, 2);

  private static final int MAX_STRIPE_COUNT = 7;

  private final SimCluster cluster;
  private final Simulator simulator;
  private final List<Key> counters = new ArrayList<>();
  private final long maxIntervalMs;
  private boolean stopped;

  public StripeChurn(SimCluster cluster) {
    this.cluster = cluster;
    simulator = cluster.getSimulator();
    maxIntervalMs = simulator.drawElement(List.of(20, 100, 500));
    cluster.getNetwork().addFilter(this::recordCounters);
    simulator.scheduleMs(1, this::changeCounter);
  }

  public void stop() {
    stopped = true;
  }

  private boolean recordCounters(Envelope envelope) {
    if (envelope.message() instanceof ShardMessage.Prepare prepare) {
      for (Write write : prepare.writes()) {
        if (write instanceof Write.Add) {
          counters.add(write.key().getBaseKey());
        }
      }
    }
    return true;
  }

  private void changeCounter() {
    if (stopped) {
      return;
    }
    RandomGenerator random = simulator.getRandom();
    simulator.scheduleMs(1 + random.nextLong(maxIntervalMs), this::changeCounter);
    if (counters.isEmpty()) {
      return;
    }
    Key key =
        simulator.drawElement(counters.subList(Math.max(0, counters.size() - 20), counters.size()));
    int stripeCount = random.nextInt(MAX_STRIPE_COUNT + 1);
    deliverMessage(
        simulator.drawElement(cluster.getServers()),
        new StripeMessage.Restripe(0, key, drawCurrentCount(random, stripeCount), stripeCount));
    CoordinatorMessage hint =
        new StripeMessage.StripeHint(0, key, stripeCount, StripeMessage.StripeHint.Cause.BROADCAST);
    simulator.scheduleMs(
        random.nextLong(30),
        () -> cluster.getServers().forEach(server -> deliverMessage(server, hint)));
  }

  /** Makes the request add stripes, fund the base key or merge stripes, from any belief. */
  private int drawCurrentCount(RandomGenerator random, int targetCount) {
    return simulator.drawElement(List.of(0, 0, targetCount, random.nextInt(MAX_STRIPE_COUNT + 1)));
  }

  private static void deliverMessage(SimServer server, CoordinatorMessage message) {
    if (server.isRunning()) {
      SimLoop loop = server.getProcess().getLoop(0);
      loop.submitTask(() -> loop.send(server.getId(), message));
    }
  }
}
