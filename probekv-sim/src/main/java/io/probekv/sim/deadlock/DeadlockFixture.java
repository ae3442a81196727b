package io.probekv.sim.deadlock;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.core.node.NodeSettings;
import io.probekv.core.txn.context.TxnSettings;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.TxnOptions;
import io.probekv.protocol.client.TxnReply;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.peer.DetectorMessage;
import io.probekv.sim.NetworkConditions;
import io.probekv.sim.Simulator;
import io.probekv.sim.cluster.SimCluster;
import io.probekv.sim.cluster.SimConnection;
import io.probekv.sim.cluster.SimServer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * A simulated cluster, by default of six servers and six shards, that counts detector messages,
 * local ones included.
 */
final class DeadlockFixture {
  static final int SERVER_COUNT = 6;
  static final int FAST_LINK_MS = 1;
  static final int SLOW_LINK_MS = 50;
  private static final int LOCK_TIMEOUT_MS = 120_000;

  final SimCluster cluster;
  final Simulator simulator;
  private final List<SimConnection> connections = new ArrayList<>();
  private final ClusterMap initialMap;
  private final Map<Integer, Integer> initialLeaderIds = new HashMap<>();
  private long detectorMessageCount;
  private long lastAge;

  /** Whether the transactions that begin from now on have the Java client's options. */
  boolean usesClientDefaults;

  /** The lock timeout of the transactions that begin from now on. */
  int lockTimeoutMs = LOCK_TIMEOUT_MS;

  DeadlockFixture(long seed, int oneWayDelayMs) {
    this(seed, oneWayDelayMs, new SimCluster.Settings(SERVER_COUNT, SERVER_COUNT));
  }

  private DeadlockFixture(long seed, int oneWayDelayMs, SimCluster.Settings settings) {
    cluster = SimCluster.startCluster(seed, settings);
    simulator = cluster.getSimulator();
    initialMap = cluster.getMap();
    initialMap
        .shards()
        .forEach(shard -> initialLeaderIds.put(shard.id(), cluster.getLeaderId(shard.id())));
    cluster.getNetwork().setConditions(NetworkConditions.createReliable(oneWayDelayMs * 1000L));
    cluster.getServers().forEach(server -> connections.add(server.openConnection(0)));
    cluster
        .getNetwork()
        .addFilter(
            envelope -> {
              detectorMessageCount += envelope.message() instanceof DetectorMessage ? 1 : 0;
              return true;
            });
  }

  /** Disables load balancing, whose leader transfers abort queued transactions with UNAVAILABLE. */
  static DeadlockFixture createWithFixedLeaders(long seed) {
    return createWithFixedLeaders(seed, FAST_LINK_MS);
  }

  static DeadlockFixture createWithFixedLeaders(long seed, int oneWayDelayMs) {
    return createWithFixedLeaders(seed, oneWayDelayMs, SERVER_COUNT, SERVER_COUNT);
  }

  static DeadlockFixture createWithFixedLeaders(
      long seed, int oneWayDelayMs, int serverCount, int shardCount) {
    return new DeadlockFixture(
        seed, oneWayDelayMs, createFixedSettings(serverCount, shardCount, TxnSettings.DEFAULT));
  }

  /**
   * Has fixed leaders too. Transactions use the default lock timeout and early lock release, like
   * the Java client's.
   */
  static DeadlockFixture createWithClientDefaults(
      long seed, int oneWayDelayMs, int serverCount, int shardCount) {
    DeadlockFixture fixture = createWithFixedLeaders(seed, oneWayDelayMs, serverCount, shardCount);
    fixture.usesClientDefaults = true;
    return fixture;
  }

  /**
   * Has fixed leaders too. Every commit holds its adds while it waits, as its last attempt does.
   */
  static DeadlockFixture createWithoutWithdrawals(long seed, int oneWayDelayMs) {
    return new DeadlockFixture(
        seed,
        oneWayDelayMs,
        createFixedSettings(
            SERVER_COUNT, SERVER_COUNT, TxnSettings.DEFAULT.withAddWaitMs(Integer.MAX_VALUE)));
  }

  private static SimCluster.Settings createFixedSettings(
      int serverCount, int shardCount, TxnSettings txn) {
    return new SimCluster.Settings(serverCount, shardCount, 1, NodeSettings.DEFAULT.withTxn(txn))
        .withoutBalancing();
  }

  /** Begins a transaction on a random server. Each is younger than those begun before it. */
  ScriptedTransaction beginTransaction() {
    return beginTransaction(drawServerId(), allocateAge());
  }

  ScriptedTransaction beginTransaction(int serverId, long age) {
    TxnOptions options =
        usesClientDefaults
            ? new TxnOptions(false, age, 0, "load", true, true)
            : new TxnOptions(false, age, lockTimeoutMs, "age " + age);
    return new ScriptedTransaction(connections.get(serverId - 1).beginTransaction(options));
  }

  /** Begins a transaction and runs until it holds {@code keys} in exclusive mode. */
  ScriptedTransaction beginHolder(Key... keys) {
    ScriptedTransaction holder = beginTransaction();
    awaitGrant(holder.lockExclusive(keys));
    return holder;
  }

  int getInitialLeaderId(Key key) {
    return requireNonNull(initialLeaderIds.get(initialMap.findShard(key.getSlot()).id()));
  }

  int drawServerId() {
    return 1 + simulator.getRandom().nextInt(connections.size());
  }

  long allocateAge() {
    return ++lastAge;
  }

  void awaitGrant(CompletableFuture<Reply> read) {
    assertThat(cluster.awaitReply(read)).isInstanceOf(TxnReply.Values.class);
  }

  /** Runs until one of {@code reads} is granted, and returns the elapsed milliseconds. */
  double awaitFirstGrant(List<CompletableFuture<Reply>> reads) {
    long startMicros = simulator.getNowMicros();
    CompletableFuture<Void> granted = new CompletableFuture<>();
    reads.forEach(read -> ScriptedTransaction.runOnGrant(read, () -> granted.complete(null)));
    simulator.runUntil("a grant", 30_000, granted::isDone);
    return (simulator.getNowMicros() - startMicros) / 1000.0;
  }

  /**
   * Runs until all {@code transactions} have ended, and returns their error codes, with null for a
   * success.
   */
  List<ErrorCode> awaitErrorCodes(List<ScriptedTransaction> transactions) {
    transactions.forEach(
        transaction -> simulator.runUntil("an outcome", LOCK_TIMEOUT_MS, transaction::hasEnded));
    return transactions.stream().map(ScriptedTransaction::getErrorCode).toList();
  }

  long getDetectorMessageCount() {
    return detectorMessageCount;
  }

  /** Asserts that no lock and no detector entry remains after a quiet period. */
  void assertNoLeaks() {
    simulator.runForMs(3000);
    for (SimServer server : cluster.getServers()) {
      assertThat(server.getNode(0).getCoordinator().getDetector().getRetainedEntryCount()).isZero();
      assertThat(server.getNode(0).getShardHost().getShards())
          .allMatch(
              shard -> shard.getLockTable() == null || shard.getLockTable().getLocks().isEmpty());
    }
  }
}
