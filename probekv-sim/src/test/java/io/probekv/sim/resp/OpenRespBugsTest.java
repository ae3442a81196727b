package io.probekv.sim.resp;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.sim.resp.SimRespCluster.Client;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Expected failures: each test asserts the wrong result of an open bug, and fails once it is fixed.
 * The first row is the control, without the trigger.
 */
final class OpenRespBugsTest {
  private final SimRespCluster resp = new SimRespCluster(1);
  private final Client client = resp.connect(1, 0);
  private final Client other = resp.connect(2, 0);

  @ParameterizedTest
  @CsvSource({"3, [", "1, -UNAVAILABLE"})
  void restartOfTheTokensServerEndsItsScan(int serverId, String expectedPrefix) {
    client.runCommand("MSET {t}a 1 {t}b 1 {t}c 1");
    String command = "TXN.SCAN " + client.beginTransaction("READONLY") + " {t} %s COUNT 1";
    String cursor = "0";
    for (int pageIndex = 0; pageIndex < 2; pageIndex++) {
      cursor = other.runCommand(command.formatted(cursor)).split("[\\[,]", -1)[1];
    }

    resp.killServer(serverId);
    resp.startServer(serverId);
    resp.cluster.waitUntilHealthy();

    assertThat(other.runCommand(command.formatted(cursor))).startsWith(expectedPrefix);
  }
}
