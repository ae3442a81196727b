package io.probekv.sim.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.peer.PlacementMessage;
import io.probekv.sim.Envelope;
import io.probekv.sim.batch.Coverage;
import io.probekv.sim.cluster.SimCluster;
import io.probekv.sim.load.SimLoad;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class FaultScheduleTest {
  private final SimCluster cluster = SimCluster.startCluster(1, new SimCluster.Settings(3, 1));
  private final FaultSchedule schedule =
      new FaultSchedule(cluster, new SimLoad(cluster), new Coverage());

  @Test
  void triggerTargetsTheSenderIfTheReceiverHasNotStarted() {
    assertThat(drawTargetIds(1, 3)).containsOnly(1, 3);
    assertThat(drawTargetIds(1, 4)).containsOnly(1);
  }

  private IntStream drawTargetIds(int senderId, int receiverId) {
    Envelope envelope = new Envelope(senderId, receiverId, new PlacementMessage.FetchMap(0));
    return IntStream.range(0, 100).map(index -> schedule.drawTarget(envelope).getId());
  }
}
