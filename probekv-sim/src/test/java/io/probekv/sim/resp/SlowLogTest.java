package io.probekv.sim.resp;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.cli.locks.SlowTransaction;
import io.probekv.protocol.Key;
import io.probekv.protocol.peer.CoordinatorMessage;
import io.probekv.sim.Envelope;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The slow log attributes a delay to its cause. */
class SlowLogTest {
  private static final long DELAY_MS = 400;

  private final SimRespCluster resp = new SimRespCluster(1);
  private final SimRespCluster.Client payer = resp.connect(1, 0);
  private final SimRespCluster.Client holder = resp.connect(2, 1);

  @ParameterizedTest
  @ValueSource(
      strings = {
        "TXN.BEGIN TRACE t GETFORUPDATE a b",
        "TXN.EXEC id TRACE t SET a 1 SET b 1",
        "TXN.EXEC id TRACE t ADD a 1 ADD c 1"
      })
  void lockWaitNamesItsKeyAndHolder(String command) {
    String token = holder.beginTransaction("LABEL settlement GETFORUPDATE a b");
    var reply = payer.sendCommand(command);
    resp.simulator.runForMs(DELAY_MS);
    holder.runCommand("TXN.ROLLBACK " + token);
    if (resp.awaitReply(reply).startsWith("[")) {
      payer.runCommand("TXN.COMMIT " + SimRespCluster.parseToken(reply.join()) + " SET a 1");
    }

    assertThat(requireDelay(SlowTransaction::lockWaitMs).lockWaits())
        .allMatch(wait -> wait.holderLabel().equals("settlement"))
        .anyMatch(wait -> wait.key().equals(Key.of("a")));
  }

  @Test
  void idleTimeIsTheClients() {
    String token = payer.beginTransaction("TRACE t GETFORUPDATE a");
    resp.simulator.runForMs(DELAY_MS);
    payer.runCommand("TXN.COMMIT " + token + " SET a 1");

    assertThat(requireDelay(SlowTransaction::clientMs).lockWaits()).isEmpty();
  }

  @Test
  void fastRetryShowsTheTimeOfEarlierAttempts() {
    String firstToken = payer.beginTransaction("GETFORUPDATE a");
    payer.runCommand("TXN.ROLLBACK " + firstToken);
    resp.simulator.runForMs(DELAY_MS);
    payer.runCommand(
        "TXN.COMMIT " + payer.beginTransaction("TRACE t RETRY " + firstToken) + " SET a 1");

    requireDelay(SlowTransaction::retryMs);
  }

  @Test
  void delayedVoteIsReplication() {
    List<Envelope> votes = new ArrayList<>();
    int leaderId =
        resp.cluster.getLeaderId(resp.cluster.getMap().findShard(Key.of("{a}").getSlot()).id());
    Runnable endDelay =
        resp.cluster
            .getNetwork()
            .withholdMessages(
                votes, envelope -> envelope.message() instanceof CoordinatorMessage.Voted);
    var reply =
        resp.connect(leaderId % SimRespCluster.SERVER_COUNT + 1, 0)
            .sendCommand("TXN.EXEC {a}id TRACE t SET {a} 1");
    resp.simulator.runForMs(DELAY_MS);
    endDelay.run();
    votes.forEach(resp.cluster.getNetwork()::deliverMessage);
    resp.awaitReply(reply);

    requireDelay(SlowTransaction::replicationMs);
  }

  @Test
  void fastTransactionIsNotLogged() {
    assertThat(payer.runCommand("TXN.EXEC id TRACE t SET a 1")).isEqualTo("+OK");
    assertThat(resp.listSlowTransactions("t")).isEmpty();
  }

  /** Requires one entry, nearly all of whose time is in {@code phase}, and returns it. */
  private SlowTransaction requireDelay(ToLongFunction<SlowTransaction> phase) {
    List<SlowTransaction> entries = resp.listSlowTransactions("t");
    assertThat(entries).hasSize(1);
    SlowTransaction slow = entries.get(0);
    assertThat(slow.result()).isEqualTo("OK");
    assertThat(slow.totalMs()).as("%s", slow).isBetween(DELAY_MS - 5, DELAY_MS + 30);
    assertThat(phase.applyAsLong(slow)).as("%s", slow).isBetween(DELAY_MS - 25, slow.totalMs());
    return slow;
  }
}
