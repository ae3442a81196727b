package io.probekv.sim.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.bench.driver.AccountKind;
import io.probekv.bench.driver.Accounts;
import io.probekv.bench.measure.RunRecorder;
import io.probekv.bench.payments.Ledger;
import io.probekv.bench.payments.PaymentFactory;
import io.probekv.bench.payments.PaymentMix;
import io.probekv.bench.payments.PaymentType;
import io.probekv.bench.payments.PaymentWorkload;
import io.probekv.core.node.NodeSettings;
import io.probekv.core.placement.map.InitialMap;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.ServerInfo;
import io.probekv.protocol.cluster.ShardInfo;
import io.probekv.sim.cluster.SimCluster;
import io.probekv.sim.load.PoissonArrivals;
import io.probekv.sim.load.SimPayments;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Supplier;

/**
 * A cluster and its clients on machines of finite and unequal speed, under the benchmark's
 * payments.
 */
final class SimFleet {
  static final String CLIENT_ZONE = "clients";
  private static final double CLIENT_SLOWDOWN = 0.5;
  private static final int MAX_HOTTEST_FEE_COUNT = 9;

  final MachineNetwork network;
  final List<FleetServer> servers = new ArrayList<>();
  final List<FleetClient> clients = new ArrayList<>();
  final Accounts accounts;
  final Ledger ledger;
  private final PaymentMix mix;
  private final List<PoissonArrivals> paymentArrivals = new ArrayList<>();
  private final List<PoissonArrivals> cycleArrivals = new ArrayList<>();
  private final List<LockScenarios> scenarios = new ArrayList<>();

  /**
   * Starts the cluster. Most servers have about the reference speed, and the slowest are {@code
   * maxSlowdown} times slower.
   */
  SimFleet(long seed, int serverCount, double maxSlowdown, Accounts accounts) {
    this(createOptions(seed, serverCount, maxSlowdown), accounts, Map.of());
  }

  /** Starts the cluster. A payment type that {@code shares} omits has its default weight. */
  SimFleet(FleetOptions options, Accounts accounts, Map<PaymentType, Double> shares) {
    this.accounts = accounts;
    SplittableRandom random = new SplittableRandom(options.seed);
    network = new MachineNetwork(random.split(), options);
    ledger = new Ledger(accounts);
    Map<PaymentType, Double> weights = new EnumMap<>(PaymentMix.DEFAULT_SHARES);
    weights.putAll(shares);
    mix = new PaymentMix(accounts, weights, options.merchantSkew, false);
    ClusterMap map =
        InitialMap.build(
            random.nextLong(),
            SimCluster.listMembers(options.serverCount),
            options.getShardCount());
    NodeSettings settings = options.createNodeSettings().withCacheBytes(options.cacheBytes);
    Map<String, FleetServer> serversByAddress = new HashMap<>();
    for (ServerInfo info : map.servers()) {
      double slowdown =
          options.minSlowdown
              * (1 + (options.maxSlowdown - 1) * StrictMath.pow(random.nextDouble(), 4));
      FleetServer server =
          new FleetServer(
              network.addMachine(info.zone(), slowdown), info, map, settings, this::getServer);
      servers.add(server);
      serversByAddress.put(info.address(), server);
      server.startProcess(true);
    }
    for (int index = 0; index < options.getClientCount(); index++) {
      addClient(
          new FleetClient(
              network.addMachine(CLIENT_ZONE, CLIENT_SLOWDOWN),
              map,
              accounts,
              serversByAddress::get));
    }
    network.runForMs(2000);
  }

  private static FleetOptions createOptions(long seed, int serverCount, double maxSlowdown) {
    FleetOptions options = new FleetOptions(serverCount);
    options.seed = seed;
    options.maxSlowdown = maxSlowdown;
    return options;
  }

  FleetServer getServer(int serverId) {
    return servers.get(serverId - 1);
  }

  ClusterMap getMap() {
    return servers.stream()
        .map(server -> server.server.getMap())
        .reduce(ClusterMap::mergeWith)
        .orElseThrow();
  }

  /**
   * Returns the shard of the top merchant, or of a fee account if there are few enough to be
   * hotter.
   */
  ShardInfo findHottestShard() {
    AccountKind kind =
        accounts.feeCount() <= MAX_HOTTEST_FEE_COUNT ? AccountKind.FEE : AccountKind.MERCHANT;
    return getMap().findShard(accounts.getBalanceKey(accounts.getId(kind, 0)).getSlot());
  }

  /** Returns the number of leadership changes so far, with failed elections. */
  long sumTerms() {
    return getMap().shards().stream().mapToLong(ShardInfo::term).sum();
  }

  /** Returns how many shards each server leads according to the map, by server id minus 1. */
  int[] countLeaderships() {
    int[] counts = new int[servers.size()];
    getMap().shards().forEach(shard -> counts[shard.leaderHint() - 1]++);
    return counts;
  }

  FleetServer findHottestLeader() {
    return getServer(findHottestShard().leaderHint());
  }

  void setPaymentRate(double paymentsPerSecond) {
    paymentArrivals.forEach(
        arrivals ->
            arrivals.setRate(paymentsPerSecond * mix.computeArrivalsPerPayment() / clients.size()));
  }

  void setCycleRate(double cyclesPerSecond) {
    cycleArrivals.forEach(arrivals -> arrivals.setRate(cyclesPerSecond / clients.size()));
  }

  void startHotKeyWaiters(int waiterCount) {
    for (int index = 0; index < waiterCount; index++) {
      scenarios.get(index % scenarios.size()).startHotKeyWaiter();
    }
  }

  /** Runs the fleet, and returns what ended since the previous call. */
  ClientResults runForMs(long durationMs) {
    network.runForMs(durationMs);
    ClientResults results = new ClientResults();
    clients.forEach(client -> results.addResults(client.takeResults()));
    return results;
  }

  /**
   * Starts a period that lasts until the next call. The supplier returns the results so far of the
   * transactions that start in it, which is how the benchmark assigns them to its steps.
   */
  Supplier<ClientResults> startPeriod() {
    List<ClientResults> parts = clients.stream().map(FleetClient::startPeriod).toList();
    return () -> {
      ClientResults results = new ClientResults();
      parts.forEach(results::addResults);
      return results;
    };
  }

  /** Stops all load, and waits until every transaction has ended and its outcome is applied. */
  void stopLoad() {
    setPaymentRate(0);
    setCycleRate(0);
    scenarios.forEach(LockScenarios::stopHotKeyWaiters);
    for (int second = 0; hasOpenTransactions(); second++) {
      assertThat(second).as("seconds until the last transaction ends").isLessThan(60);
      network.runForMs(1000);
    }
    network.runForMs(5000);
  }

  private boolean hasOpenTransactions() {
    return clients.stream().anyMatch(client -> client.getPendingCount() > 0)
        || servers.stream()
            .flatMap(server -> server.server.getNodes().stream())
            .flatMap(node -> node.getShardHost().getShards().stream())
            .anyMatch(shard -> shard.isLeader() && shard.getStats().preparedCount() > 0);
  }

  private void addClient(FleetClient client) {
    PaymentWorkload workload =
        new PaymentWorkload(
            client, new PaymentFactory(mix, (long) clients.size() << 40), ledger, false);
    RunRecorder recorder = SimPayments.createUnusedRecorder();
    LockScenarios lockScenarios = new LockScenarios(client, ledger);
    clients.add(client);
    scenarios.add(lockScenarios);
    paymentArrivals.add(
        new PoissonArrivals(
            client.getSimulator(),
            () ->
                client.startOperation(
                    () ->
                        workload.handleArrival(
                            client.loop.getRandom(), System.nanoTime(), recorder))));
    cycleArrivals.add(
        new PoissonArrivals(
            client.getSimulator(), () -> client.startOperation(lockScenarios::runCycle)));
  }
}
