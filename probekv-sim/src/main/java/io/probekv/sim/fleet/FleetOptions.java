package io.probekv.sim.fleet;

import io.probekv.core.node.NodeSettings;
import io.probekv.core.placement.map.InitialMap;
import io.probekv.core.stripe.StripeSettings;
import picocli.CommandLine.Option;

/** The machines and the network of a {@link SimFleet}. */
final class FleetOptions {
  private static final int SERVERS_PER_CLIENT = 6;

  @Option(names = "--servers")
  int serverCount;

  @Option(names = "--shards", description = "Initial shards, or 0 for the servers' default.")
  int shardCount;

  @Option(names = "--clients", description = "Client machines, or 0 for one per 6 servers.")
  int clientCount;

  @Option(names = "--slowdown", description = "Multiplies the CPU costs of every server.")
  double minSlowdown = 1;

  @Option(names = "--max-slowdown", description = "How many times slower the slowest servers are.")
  double maxSlowdown = 1.7;

  @Option(
      names = "--packet-micros",
      description =
          "The cost of one packet outside the loop. A higher one makes a small fleet packet-bound.")
  double packetMicros = 42;

  @Option(names = "--merchant-skew", description = "The Zipf exponent of the merchants.")
  double merchantSkew = 0.99;

  @Option(names = "--delay-ms", description = "Added to every packet that a server sends.")
  double delayMs;

  @Option(names = "--jitter-ms", description = "Adds a uniformly distributed delay of up to this.")
  double jitterMs;

  @Option(names = "--zone-rtt-ms", description = "Added to a round trip between two zones.")
  double zoneRoundTripMs;

  @Option(
      names = "--steal-ms",
      description = "The mean pause of a whole machine, which occurs every 40 ms on average.")
  double meanStealMs = 2.5;

  @Option(
      names = "--steal-sigma",
      description =
          "Makes each server's --steal-ms log-normal, with this deviation. 0.8 and --steal-ms 1.2 give 3%% at the median and 35%% on one server of 400.")
  double stealSigma;

  @Option(names = "--no-stripes", description = "Stripe no counter.")
  boolean disablesStripes;

  @Option(names = "--seed")
  long seed = 1;

  /** Gives two runs of one seed the same pauses whatever their traffic, for a comparison. */
  boolean hasFixedPauses;

  long cacheBytes = 1 << 20;

  FleetOptions(int serverCount) {
    this.serverCount = serverCount;
  }

  int getShardCount() {
    return shardCount > 0 ? shardCount : InitialMap.getDefaultShardCount(serverCount);
  }

  int getClientCount() {
    return clientCount > 0 ? clientCount : Math.max(1, serverCount / SERVERS_PER_CLIENT);
  }

  NodeSettings createNodeSettings() {
    return NodeSettings.DEFAULT.withStripes(
        disablesStripes ? StripeSettings.DISABLED : StripeSettings.DEFAULT);
  }
}
