package io.probekv.core.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.Key;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.ServerInfo;
import io.probekv.protocol.cluster.ShardInfo;
import io.probekv.protocol.peer.PlacementMessage.ClockReading;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Server 1 waits exactly for servers that may form a quorum. Servers n and n + 3 share a zone. */
final class StartupReadingsTest {
  @ParameterizedTest
  @CsvSource({
    "123, '', 2, ''",
    "123, '', '', 23",
    "1, 2, '', ''",
    "1, 23, '', 23",
    "2, '', '', 2",
    "12, 3, '', 23",
    "123, 6, 2, ''",
    "123, 6, 3, 26",
    "136, 5, 3, 56",
    "125, 6, 6, 25"
  })
  void listsSilentQuorums(String voters, String learners, String answering, String expected) {
    assertThat(listAwaitedServers(true, voters, learners, answering)).isEqualTo(parseIds(expected));
  }

  @ParameterizedTest
  @CsvSource({
    "123, '', 23, ''",
    "123, '', 2, 3",
    "1, 2, '', ''",
    "234, '', 23, ''",
    "123, 6, 23, ''"
  })
  void serverWithAnUnprovenTimeDoesNotCountItself(
      String voters, String learners, String answering, String expected) {
    assertThat(listAwaitedServers(false, voters, learners, answering))
        .isEqualTo(parseIds(expected));
  }

  private static List<Integer> listAwaitedServers(
      boolean isOwnTimeProven, String voters, String learners, String answering) {
    List<ServerInfo> servers =
        IntStream.rangeClosed(1, 6)
            .mapToObj(id -> new ServerInfo(id, "zone" + id % 3, "server" + id + ":7400"))
            .toList();
    ShardInfo shard =
        new ShardInfo(1, 0, Key.SLOT_COUNT, parseIds(voters), 1, parseIds(learners), 0, 0);
    StartupReadings readings = new StartupReadings(1, () -> isOwnTimeProven, () -> 0);
    parseIds(answering).forEach(id -> readings.addReading(id, new ClockReading(1, false, false)));

    return readings.listAwaitedServers(new ClusterMap(1, 1, servers, List.of(shard), List.of(1)));
  }

  private static List<Integer> parseIds(String digits) {
    return digits.chars().mapToObj(digit -> digit - '0').toList();
  }
}
