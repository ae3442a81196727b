package io.probekv.sim.resp;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.core.auth.Grant;
import io.probekv.core.auth.KeyPatterns;
import io.probekv.core.auth.Role;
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
  @CsvSource({"other, 0", "balance, 1"})
  void declineNamesALaterAddToTheSameKey(String secondKey, int expectedIndex) {
    client.runCommand("MSET balance 3 other 3");

    assertThat(client.runCommand("TXN.EXEC id ADDMIN balance -500 0 ADDMIN " + secondKey + " -1 0"))
        .endsWith("(operation " + expectedIndex + ")");
  }

  @ParameterizedTest
  @CsvSource({"1, false", "-1, true"})
  void storedDeclineShowsAKeyOutsideTheReadersPatterns(int delta, boolean showsKey) {
    client.runCommand("TXN.EXEC own:id DIGEST d ADDMIN secret " + delta + " 0");
    Grant grant = new Grant("refunds", Role.READ_WRITE, "", KeyPatterns.parseList("own*"), false);

    String reply = resp.connect(1, 0, grant).runCommand("TXN.EXEC own:id DIGEST d SET own 1");
    assertThat(reply.contains("secret")).isEqualTo(showsKey);
  }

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
