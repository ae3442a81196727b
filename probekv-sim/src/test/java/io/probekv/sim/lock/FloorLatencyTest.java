package io.probekv.sim.lock;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.Write;
import io.probekv.sim.NetworkConditions;
import io.probekv.sim.Simulator;
import io.probekv.sim.cluster.SimCluster;
import io.probekv.sim.cluster.SimConnection;
import io.probekv.sim.cluster.SimTransaction;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An account gets 3,000 debits and 1,500 credits a second, each a transfer from another shard. */
class FloorLatencyTest {
  private static final int TRANSFER_COUNT = 9000;
  private static final int MAX_AMOUNT = 100;

  private record Outcome(long delta, ErrorCode errorCode, long latencyMicros) {}

  @Test
  void accountAtItsFloorDeclinesDebitsQuicklyAndNeverFailsACredit() {
    List<Outcome> farFromFloor = runTransfers(1_000_000_000);
    List<Outcome> atFloor = runTransfers(0);

    assertThat(farFromFloor).allMatch(outcome -> outcome.errorCode() == null);
    assertThat(atFloor)
        .allMatch(
            outcome ->
                outcome.errorCode() == null
                    || (outcome.delta() < 0 && outcome.errorCode() == ErrorCode.CONDITION_FAILED));
    assertThat(sumCommittedDeltas(atFloor)).isBetween(0L, 30L * MAX_AMOUNT);
    assertThat(getPercentile(atFloor, 50)).isLessThan(2 * getPercentile(farFromFloor, 50));
    assertThat(getPercentile(atFloor, 99)).isLessThan(50_000);
  }

  private static List<Outcome> runTransfers(long balance) {
    SimCluster cluster = SimCluster.startCluster(1, new SimCluster.Settings(3, 3));
    Simulator simulator = cluster.getSimulator();
    cluster.getNetwork().setConditions(NetworkConditions.createReliable(1000));
    Key account = cluster.findKey(1, "account");
    List<SimConnection> connections =
        cluster.getServers().stream().map(server -> server.openConnection(0)).toList();
    cluster.awaitReply(
        connections.get(0).beginTransaction().commit(new Write.Add(account, balance, 0)));
    List<Outcome> outcomes = new ArrayList<>();
    for (int i = 0; i < TRANSFER_COUNT; i++) {
      Key other = cluster.findKey(2, "other" + i);
      long delta = simulator.getRandom().nextLong(1, MAX_AMOUNT) * (i % 3 == 0 ? 1 : -1);
      simulator.scheduleMicros(
          simulator.getRandom().nextLong(2_000_000),
          () -> {
            long startMicros = simulator.getNowMicros();
            var unused =
                simulator
                    .drawElement(connections)
                    .beginTransaction()
                    .commit(
                        new Write.Add(account, delta, delta < 0 ? 0 : Write.NO_FLOOR),
                        new Write.Add(other, -delta, Write.NO_FLOOR))
                    .thenAccept(
                        reply ->
                            outcomes.add(
                                new Outcome(
                                    delta,
                                    SimTransaction.getErrorCode(reply),
                                    simulator.getNowMicros() - startMicros)));
          });
    }
    simulator.runUntil("all replies", 30_000, () -> outcomes.size() == TRANSFER_COUNT);
    return outcomes;
  }

  private static long sumCommittedDeltas(List<Outcome> outcomes) {
    return outcomes.stream()
        .filter(next -> next.errorCode() == null)
        .mapToLong(Outcome::delta)
        .sum();
  }

  private static long getPercentile(List<Outcome> outcomes, int percent) {
    long[] sorted = outcomes.stream().mapToLong(Outcome::latencyMicros).sorted().toArray();
    return sorted[sorted.length * percent / 100];
  }
}
