package io.probekv.core.clock;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.Key;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.ServerInfo;
import io.probekv.protocol.cluster.ShardInfo;
import io.probekv.protocol.peer.LogSummary;
import io.probekv.protocol.peer.PlacementMessage.ClockReading;
import io.probekv.protocol.peer.StartupReport;
import io.probekv.protocol.peer.TimeValidity;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Server 1000 of 1,000 polls the others. The only shard is on the last three. */
final class StartupPollTest {
  private static final List<Integer> PEER_IDS = List.of(998, 999);
  private static final ShardInfo SHARD =
      new ShardInfo(1, 0, Key.SLOT_COUNT, List.of(998, 999, 1000), 998);
  private static final List<LogSummary> LOGS = List.of(LogSummary.createEmpty(SHARD, true));
  private static final ClusterMap MAP =
      new ClusterMap(
          1,
          1,
          IntStream.rangeClosed(1, 1000)
              .mapToObj(id -> new ServerInfo(id, "zone", "server" + id + ":7400"))
              .toList(),
          List.of(SHARD),
          SHARD.replicas());

  private long nowMs;
  private final StartupPoll poll = new StartupPoll(1000, () -> nowMs);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void serverOfThePreviousReleaseCountsUnlessItIsWaiting(boolean isWaiting) {
    poll.addReading(999, new ClockReading(1, false, true, 7, isWaiting, null, null));

    poll.startRound(MAP, PEER_IDS, LOGS, Generation.FIRST);

    assertThat(poll.isCovered()).isEqualTo(!isWaiting);
    assertThat(poll.getMinTimeMicros()).isEqualTo(7);
    assertThat(poll.createReport(LOGS).collectorIds()).containsExactly(1000);
  }

  @Test
  void reportExpires() {
    addReport(999, List.of(999));
    poll.startRound(MAP, PEER_IDS, LOGS, Generation.FIRST);
    assertThat(poll.isCovered()).isTrue();

    nowMs += 1001;
    poll.startRound(MAP, PEER_IDS, LOGS, Generation.FIRST);

    assertThat(poll.isCovered()).isFalse();
    assertThat(poll.getAwaitedIds()).containsExactly(998, 999);
  }

  @Test
  void reportOfAnEarlierGenerationDoesNotCount() {
    addReport(999, List.of(999));

    poll.startRound(MAP, PEER_IDS, LOGS, Generation.FIRST + 1);

    assertThat(poll.isCovered()).isFalse();
  }

  @Test
  void collectorsOfAPeerAreAskedAlthoughAllLowerIdsAreSilent() {
    addReport(999, List.of(500, 501, 502));

    Set<Integer> targetIds = poll.startRound(MAP, PEER_IDS, LOGS, Generation.FIRST);

    assertThat(targetIds).contains(500, 501, 502).hasSizeLessThanOrEqualTo(8);
  }

  private void addReport(int serverId, List<Integer> collectorIds) {
    StartupReport report = new StartupReport(LOGS, collectorIds, List.of());
    poll.addReading(
        serverId,
        new ClockReading(
            1, false, true, 0, true, report, new TimeValidity(Generation.FIRST, 0, 0, 0)));
  }
}
