package io.probekv.sim.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.core.node.NodeSettings;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.Write;
import io.probekv.protocol.client.ClusterRequest;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.TxnOptions;
import io.probekv.protocol.client.TxnReply;
import io.probekv.protocol.client.TxnRequest;
import io.probekv.protocol.cluster.ShardStats;
import io.probekv.protocol.peer.PeerMessage;
import io.probekv.protocol.wire.ClusterVersions;
import io.probekv.sim.Envelope;
import io.probekv.sim.SimNetwork;
import io.probekv.sim.Simulator;
import io.probekv.sim.cluster.SimCluster;
import io.probekv.sim.cluster.SimServer;
import io.probekv.sim.cluster.SimTransaction;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * Two shards on disjoint servers with one key each. The coordinator is a follower of shard 2, so it
 * fails independently of both leaders.
 */
public abstract class TwoShardFixture {
  /** Longer than shards retain resolved outcomes and fences. */
  static final long FORGET_MS = 90_000;

  protected static final Reply OK = new Reply.Ok();
  protected final SimCluster cluster;
  protected final Simulator simulator;
  final SimNetwork network;
  protected final Key firstKey;
  protected final Key secondKey;
  protected final SimServer coordinator;

  /** Coordinates the transactions that observe or conflict with the one under test. */
  final SimServer observer;

  /** What {@link #holdMessages} has dropped. */
  final List<Envelope> heldMessages = new ArrayList<>();

  /** Any clock skew that a test sets reaches the hybrid clocks. */
  TwoShardFixture() {
    this(NodeSettings.DEFAULT.withUnsynchronizedClocks());
  }

  TwoShardFixture(NodeSettings settings) {
    this(settings, 1);
  }

  protected TwoShardFixture(NodeSettings settings, int loopCount) {
    this(settings, loopCount, ClusterVersions.getNewestSupported());
  }

  protected TwoShardFixture(NodeSettings settings, int loopCount, int clusterVersion) {
    cluster =
        SimCluster.startCluster(
            1,
            new SimCluster.Settings(6, 2, loopCount, settings).withStaticPlacement(),
            clusterVersion);
    simulator = cluster.getSimulator();
    network = cluster.getNetwork();
    firstKey = cluster.findKey(1, "first");
    secondKey = cluster.findKey(2, "second");
    coordinator = listFollowers(2).get(0);
    observer = listFollowers(2).get(1);
  }

  protected final SimServer getLeader(int shardId) {
    return cluster.getLeader(shardId);
  }

  final List<SimServer> listFollowers(int shardId) {
    return cluster.findLeaderStatus(shardId).followers().stream()
        .map(follower -> cluster.getServer(follower.serverId()))
        .toList();
  }

  static SimTransaction beginTransaction(SimServer server) {
    return server.openConnection(0).beginTransaction();
  }

  protected static Write createAdd(Key key, long delta) {
    return new Write.Add(key, delta, Write.NO_FLOOR);
  }

  /** Commits a transaction that adds 1 to both keys. */
  final CompletableFuture<Reply> startCommit() {
    return beginTransaction(coordinator).commit(createAdd(firstKey, 1), createAdd(secondKey, 1));
  }

  final void commitWrite(SimServer server, Write write) {
    assertThat(cluster.awaitReply(beginTransaction(server).commit(write))).isEqualTo(OK);
  }

  /** Moves matching messages to {@link #heldMessages} until the returned task runs. */
  protected final Runnable holdMessages(Predicate<PeerMessage> isHeld) {
    return network.withholdMessages(heldMessages, envelope -> isHeld.test(envelope.message()));
  }

  final void waitUntilPrepared(int... shardIds) {
    for (int shardId : shardIds) {
      simulator.runUntil(
          "a prepare on shard " + shardId, 2000, () -> getStats(shardId).preparedCount() == 1);
    }
  }

  final ShardStats getStats(int shardId) {
    return getLeader(shardId).getShard(shardId).getStats();
  }

  final void replaceLeader(int shardId) {
    getLeader(shardId).cutPower();
    simulator.runUntil("a new leader", 5000, () -> cluster.getLeaderId(shardId) != 0);
  }

  /** Waits until the stores are durable, so that no replay fills the caches. */
  final void restartServers() {
    simulator.runForMs(6000);
    cluster.getServers().forEach(SimServer::kill);
    cluster.getServers().forEach(SimServer::start);
    cluster.waitUntilHealthy();
  }

  /** Also ends the wait of {@code server} for the time of the shards that are down. */
  final void trustDisk(SimServer server) {
    server
        .getNode(0)
        .handleClusterRequest(new ClusterRequest.TrustDisk(server.getId()), reply -> {});
  }

  final ErrorCode awaitErrorCode(CompletableFuture<Reply> reply) {
    return SimTransaction.getErrorCode(cluster.awaitReply(reply));
  }

  final List<String> awaitValues(CompletableFuture<Reply> reply) {
    return SimTransaction.decodeValues(cluster.awaitReply(reply));
  }

  final long readSnapshotTimestamp(SimServer server, Key key) {
    TxnRequest scan =
        new TxnRequest.Scan(1, TxnOptions.READ_ONLY, Key.of("{" + key + "}"), new byte[0], 1);
    return ((TxnReply.Page) cluster.awaitReply(server.openConnection(0).sendRequest(scan)))
        .snapshotTimestamp();
  }

  /** Locks and reads both keys, so it also fails if a lock has leaked. */
  final List<String> readBothKeys() {
    SimTransaction reader = beginTransaction(observer);
    List<String> values = awaitValues(reader.readForUpdate(firstKey, secondKey));
    assertThat(cluster.awaitReply(reader.commit())).isEqualTo(OK);
    return values;
  }
}
