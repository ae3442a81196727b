package io.probekv.sim.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.core.node.NodeSettings;
import io.probekv.sim.cluster.SimServer;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The last commit is on two servers. All restart with slow wall clocks, but one of the two stays
 * silent and the other may have lost its saved time.
 */
final class LostSavedTimeTest extends TwoShardFixture {
  enum DiskFault {
    WIPE,
    REBOOT
  }

  private final SimServer silent = getLeader(1);
  private final SimServer witness = listFollowers(1).get(0);
  private final List<SimServer> others =
      cluster.getServers().stream().filter(server -> !server.equals(silent)).toList();
  private final long earlierTimestamp;

  LostSavedTimeTest() {
    super(NodeSettings.DEFAULT, 2);
    simulator.runForMs(2000);
    others.stream().filter(server -> !server.equals(witness)).forEach(SimServer::kill);
    simulator.runForMs(25_000);
    commitWrite(silent, createAdd(firstKey, 1));
    earlierTimestamp = readSnapshotTimestamp(silent, firstKey);
    silent.kill();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void currentDiskGivesTheTimeWithoutTheSilentServer(boolean losesSavedTime) {
    witness.kill();
    if (losesSavedTime) {
      witness.deleteSavedTime();
    }

    startWithSlowClocks(others);

    assertThat(readSnapshotTimestamp(coordinator, secondKey)).isGreaterThan(earlierTimestamp);
  }

  @ParameterizedTest
  @EnumSource
  void unprovenDiskMakesAllWaitForTheSilentServer(DiskFault fault) {
    applyFault(fault);

    startWithSlowClocks(others);
    assertThat(others).allMatch(server -> !server.getNode(0).describeClockWait().isEmpty());
    startWithSlowClocks(List.of(silent));

    assertThat(readSnapshotTimestamp(coordinator, secondKey)).isGreaterThan(earlierTimestamp);
  }

  @Test
  void trustDiskOfAnotherServerEndsTheWait() {
    applyFault(DiskFault.WIPE);
    startWithSlowClocks(others);

    trustDisk(observer);
    simulator.runForMs(500);

    commitWrite(coordinator, createAdd(secondKey, 1));
  }

  /** After a reboot, an old copy of a disk looks like the original. */
  private void applyFault(DiskFault fault) {
    if (fault == DiskFault.REBOOT) {
      witness.cutPower();
      return;
    }
    witness.kill();
    witness.deleteSavedTime();
    witness.getDisk().wipe();
  }

  private void startWithSlowClocks(List<SimServer> servers) {
    simulator.runForMs(100);
    servers.forEach(server -> server.setClockSkewMs(-3_600_000));
    servers.forEach(SimServer::start);
    simulator.runForMs(3000);
  }
}
