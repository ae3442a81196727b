package io.probekv.sim.resp;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.sim.resp.SimRespCluster.Client;
import java.util.Collections;
import org.junit.jupiter.api.Test;

/** One connection's abandoned transactions leave room for the other connections of its loop. */
class FairLimitsTest {
  private final SimRespCluster resp = new SimRespCluster(1);
  private final Client leaking = resp.connect(1, 0);
  private final Client other = resp.connect(1, 0);

  @Test
  void abandonedTransactionsDoNotUseUpTheOpenTransactions() {
    assertThat(runRepeatedly(33_000, "TXN.BEGIN")).startsWith("-OVERLOADED this connection has");

    assertThat(other.runCommand("TXN.EXEC id ADD a 1")).isEqualTo("+OK");
    resp.simulator.runForMs(31_000);
    assertThat(leaking.runCommand("GET a")).isEqualTo("1");
  }

  @Test
  void abandonedLocksDoNotUseUpTheMemoryBudget() {
    String reply = "";
    for (int index = 0; !reply.startsWith("-"); index++) {
      reply = leaking.runCommand("TXN.BEGIN GETFORUPDATE " + index + "k".repeat(4_000));
    }

    assertThat(reply).startsWith("-OVERLOADED this connection has").contains("memory budget");
    assertThat(other.runCommand("TXN.EXEC id ADD a 1")).isEqualTo("+OK");
  }

  @Test
  void abandonedScansDoNotUseUpThePinnedSnapshots() {
    String reply = "";
    int scanCount = 0;
    for (; !reply.startsWith("-"); scanCount++) {
      reply = leaking.runCommand("TXN.SCAN " + leaking.beginTransaction("READONLY") + " a 0");
    }

    assertThat(scanCount).isEqualTo(65);
    assertThat(reply).startsWith("-OVERLOADED this connection has too many open scans");
    assertThat(other.runCommand("TXN.SCAN " + other.beginTransaction("READONLY") + " a 0"))
        .startsWith("[");
    resp.simulator.runForMs(31_000);
    assertThat(leaking.runCommand("TXN.SCAN " + leaking.beginTransaction("READONLY") + " a 0"))
        .startsWith("[");
  }

  /** Returns the last reply. */
  private String runRepeatedly(int count, String command) {
    return resp.awaitReply(
        leaking
            .sendPipeline(Collections.nCopies(count, command).toArray(String[]::new))
            .get(count - 1));
  }
}
