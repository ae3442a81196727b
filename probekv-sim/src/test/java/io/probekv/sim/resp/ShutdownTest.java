package io.probekv.sim.resp;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.Key;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.TxnRequest;
import io.probekv.protocol.cluster.ShardInfo;
import io.probekv.sim.cluster.SimConnection;
import io.probekv.sim.cluster.SimServer;
import io.probekv.sim.cluster.SimTransaction;
import io.probekv.sim.resp.SimRespCluster.Client;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A server shuts down while a transaction holds a lock on a shard that it leads. */
class ShutdownTest {
  private final SimRespCluster resp = new SimRespCluster(1);
  private final int leaderId =
      resp.cluster.getLeaderId(resp.cluster.getMap().findShard(Key.of("a").getSlot()).id());
  private final Client client = resp.connect(leaderId % SimRespCluster.SERVER_COUNT + 1, 0);
  private final AtomicInteger finishedLoopCount = new AtomicInteger();

  @Test
  void openTransactionCommitsAndThenTheHandoverFinishes() {
    String token = client.beginTransaction("GETFORUPDATE a");
    startHandover();
    resp.simulator.runForMs(1_000);
    assertThat(client.runCommand("TXN.COMMIT " + token + " SET a 1")).isEqualTo("+OK");
    resp.simulator.runForMs(500);

    assertThat(finishedLoopCount).hasValue(SimRespCluster.LOOP_COUNT);
  }

  @ParameterizedTest
  @ValueSource(strings = {"TXN.EXEC payment ADD b 1", "SET b 1", "GET b"})
  void stoppingServerRefusesACommandAtOnce(String command) {
    Client stopping = resp.connect(leaderId, 0);
    client.beginTransaction("GETFORUPDATE a");
    startHandover();
    resp.simulator.runForMs(10);
    long startMs = resp.simulator.getNowMs();

    assertThat(stopping.runCommand(command)).contains("UNAVAILABLE", "is shutting down");
    assertThat(resp.simulator.getNowMs() - startMs).isLessThan(50);
  }

  @Test
  void abandonedLockLeavesTimeForTheHandover() {
    client.beginTransaction("GETFORUPDATE a");
    startHandover();
    resp.simulator.runForMs(4_500);

    assertThat(finishedLoopCount).hasValue(SimRespCluster.LOOP_COUNT);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void everyClientIsRefusedFromTheStartOfTheShutdown(boolean requestsTimestamp) {
    SimConnection connection = connectToLeader(requestsTimestamp);
    client.beginTransaction("GETFORUPDATE a");
    startHandover();
    resp.simulator.runForMs(2_000);

    assertThat(commitPut(connection)).isInstanceOf(Reply.Failure.class);
    resp.simulator.runForMs(1_600);
    assertThat(commitPut(connection)).isInstanceOf(Reply.Failure.class);
    assertThat(finishedLoopCount).hasValue(SimRespCluster.LOOP_COUNT);
  }

  @Test
  void transactionThatBeginsDuringTheShutdownCommits() {
    String laterToken = beginDuringShutdown();
    resp.simulator.runForMs(900);
    assertThat(client.runCommand("TXN.COMMIT " + laterToken + " SET {a}b 1")).isEqualTo("+OK");
    resp.simulator.runForMs(500);

    assertThat(finishedLoopCount).hasValue(SimRespCluster.LOOP_COUNT);
  }

  @Test
  void lockThatIsDeferredBehindAnAbandonedLockSurvivesTheHandover() {
    beginDuringShutdown();
    resp.simulator.runForMs(200);
    String deferredToken = client.beginTransaction("GETFORUPDATE {a}c");
    resp.simulator.runForMs(1_000);

    assertThat(finishedLoopCount).hasValue(SimRespCluster.LOOP_COUNT);
    assertThat(client.runCommand("TXN.COMMIT " + deferredToken + " SET {a}c 1")).isEqualTo("+OK");
  }

  @Test
  void holderOfAnotherShardsLockIsAdmittedDuringTheDrain() {
    int otherShardId =
        resp.cluster.getMap().shards().stream()
            .mapToInt(ShardInfo::id)
            .filter(shardId -> resp.cluster.getLeaderId(shardId) != leaderId)
            .findFirst()
            .orElseThrow();
    String token =
        client.beginTransaction("GETFORUPDATE " + resp.cluster.findKey(otherShardId, "b"));
    beginDuringShutdown();
    resp.simulator.runForMs(200);
    long startMs = resp.simulator.getNowMs();

    client.runCommand("TXN.GETFORUPDATE " + token + " {a}c");

    assertThat(resp.simulator.getNowMs() - startMs).isLessThan(100);
    assertThat(client.runCommand("TXN.COMMIT " + token + " SET {a}c 1")).isEqualTo("+OK");
  }

  /** Each of two drains awaits a transfer, which then needs a lock of the other shard. */
  @Test
  void holderThatAnotherDrainAwaitsIsAdmittedUntilTheEnd() {
    int serverId = findLeaderOfTwoShards();
    Client payer = resp.connect(serverId % SimRespCluster.SERVER_COUNT + 1, 0);
    List<Integer> shardIds = listLedShardIds(serverId);
    List<String> earlierTokens = beginOnShards(payer, shardIds, "earlier");
    startHandover(serverId);
    resp.simulator.runForMs(100);
    List<String> tokens = beginOnShards(payer, shardIds, "payer");
    earlierTokens.forEach(token -> payer.runCommand("TXN.ROLLBACK " + token));
    resp.simulator.runForMs(700);

    Key payee = resp.cluster.findKey(shardIds.get(1), "payee");
    assertThat(payer.runCommand("TXN.GETFORUPDATE " + tokens.get(0) + " " + payee))
        .isEqualTo("[nil]");
    assertThat(payer.runCommand("TXN.COMMIT " + tokens.get(0) + " SET " + payee + " 1"))
        .isEqualTo("+OK");
  }

  /** The second loop's drain starts 700 ms later, so the first one's next leader is in time. */
  @Test
  void holderThatAMuchLaterDrainAwaitsIsLeftToTheNextLeader() {
    int serverId = findLeaderOfTwoShards();
    Client payer = resp.connect(serverId % SimRespCluster.SERVER_COUNT + 1, 0);
    List<Integer> shardIds = listLedShardIds(serverId);
    List<String> earlierTokens = beginOnShards(payer, shardIds, "earlier");
    startHandover(serverId);
    resp.simulator.runForMs(100);
    beginOnShards(payer, shardIds, "abandoned");
    payer.runCommand("TXN.ROLLBACK " + earlierTokens.get(0));
    resp.simulator.runForMs(700);
    String token = beginOnShards(payer, shardIds.subList(1, 2), "payer").get(0);
    payer.runCommand("TXN.ROLLBACK " + earlierTokens.get(1));
    resp.simulator.runForMs(200);

    Key payee = resp.cluster.findKey(shardIds.get(0), "payee");
    payer.runCommand("TXN.GETFORUPDATE " + token + " " + payee);
    resp.simulator.runForMs(200);

    assertThat(payer.runCommand("TXN.COMMIT " + token + " SET " + payee + " 1")).isEqualTo("+OK");
  }

  /** Connects to the loop of the key "a". */
  private SimConnection connectToLeader(boolean requestsTimestamp) {
    int shardId = resp.cluster.getMap().findShard(Key.of("a").getSlot()).id();
    SimConnection connection =
        resp.cluster.getServer(leaderId).openConnection(shardId % SimRespCluster.LOOP_COUNT);
    resp.cluster.awaitReply(connection.sendRequest(new TxnRequest.Ping(requestsTimestamp)));
    return connection;
  }

  private Reply commitPut(SimConnection connection) {
    return resp.cluster.awaitReply(
        connection.beginTransaction().commit(SimTransaction.createPut(Key.of("{a}b"), "1")));
  }

  private int findLeaderOfTwoShards() {
    return IntStream.rangeClosed(1, SimRespCluster.SERVER_COUNT)
        .filter(id -> listLedShardIds(id).size() > 1)
        .findFirst()
        .orElseThrow();
  }

  private List<Integer> listLedShardIds(int serverId) {
    return resp.cluster.getMap().shards().stream()
        .map(ShardInfo::id)
        .filter(shardId -> resp.cluster.getLeaderId(shardId) == serverId)
        .toList();
  }

  private List<String> beginOnShards(Client sender, List<Integer> shardIds, String prefix) {
    return shardIds.stream()
        .map(id -> sender.beginTransaction("GETFORUPDATE " + resp.cluster.findKey(id, prefix)))
        .toList();
  }

  /** Returns the token of the only lock holder, which began after the start of the shutdown. */
  private String beginDuringShutdown() {
    String earlierToken = client.beginTransaction("GETFORUPDATE a");
    startHandover();
    resp.simulator.runForMs(100);
    String laterToken = client.beginTransaction("GETFORUPDATE {a}b");
    assertThat(client.runCommand("TXN.COMMIT " + earlierToken + " SET a 1")).isEqualTo("+OK");
    return laterToken;
  }

  private void startHandover() {
    startHandover(leaderId);
  }

  private void startHandover(int serverId) {
    SimServer server = resp.cluster.getServer(serverId);
    server
        .getProcess()
        .getLoops()
        .forEach(
            loop ->
                loop.submitTask(
                    () ->
                        server
                            .getNode(loop.getLoopIndex())
                            .handOver(finishedLoopCount::incrementAndGet)));
  }
}
