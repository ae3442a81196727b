package io.probekv.sim.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.bench.driver.AccountKind;
import io.probekv.bench.driver.Accounts;
import io.probekv.bench.measure.RunRecorder;
import io.probekv.bench.payments.Ledger;
import io.probekv.bench.payments.PaymentFactory;
import io.probekv.bench.payments.PaymentMix;
import io.probekv.bench.payments.PaymentWorkload;
import io.probekv.core.node.NodeSettings;
import io.probekv.core.placement.InitialMap;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.ServerInfo;
import io.probekv.protocol.cluster.ShardInfo;
import io.probekv.sim.PoissonArrivals;
import io.probekv.sim.SimCluster;
import io.probekv.sim.placement.SimPayments;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/**
 * A cluster and its clients on machines of finite and unequal speed, under the benchmark's
 * payments.
 */
final class SimFleet {
  static final String CLIENT_ZONE = "clients";
  private static final int SERVERS_PER_CLIENT = 6;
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
    this(seed, serverCount, maxSlowdown, accounts, NodeSettings.DEFAULT, 0);
  }

  SimFleet(
      long seed,
      int serverCount,
      double maxSlowdown,
      Accounts accounts,
      NodeSettings settings,
      int clientCount) {
    this.accounts = accounts;
    SplittableRandom random = new SplittableRandom(seed);
    network = new MachineNetwork(random.split());
    ledger = new Ledger(accounts);
    mix = new PaymentMix(accounts, PaymentMix.DEFAULT_SHARES, 0.99, false);
    ClusterMap map =
        InitialMap.build(
            random.nextLong(),
            SimCluster.listMembers(serverCount),
            InitialMap.getDefaultShardCount(serverCount));
    Map<String, FleetServer> serversByAddress = new HashMap<>();
    for (ServerInfo info : map.servers()) {
      double slowdown = 1 + (maxSlowdown - 1) * StrictMath.pow(random.nextDouble(), 4);
      FleetServer server =
          new FleetServer(
              network.addMachine(info.zone(), slowdown), info, map, settings, this::getServer);
      servers.add(server);
      serversByAddress.put(info.address(), server);
      server.startProcess(true);
    }
    int defaultClientCount = Math.max(1, serverCount / SERVERS_PER_CLIENT);
    for (int index = 0; index < (clientCount > 0 ? clientCount : defaultClientCount); index++) {
      addClient(
          new FleetClient(
              network.addMachine(CLIENT_ZONE, CLIENT_SLOWDOWN),
              map,
              accounts,
              serversByAddress::get));
    }
    network.runForMs(2000);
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
